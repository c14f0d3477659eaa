# A refused `recover` stalled the keys of a move

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** `recover` of a healthy replica was refused, and reads of keys that had not moved waited for the rest of the move.
- **Cause:** The move was declared over before the members were checked.
- **Fix:** The members are checked first, and a shard that serves is left alone.
- **Cost:** None.
- **Test:** `TestARefusedRecoverChangesNothing`.
