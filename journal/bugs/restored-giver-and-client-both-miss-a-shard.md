# A restored shard can lose the writes of a client that has missed the same `shard add` (open)

- **Found by** a model fixing [the loss of later writes](postgres-restore-during-shard-add-loses-later-writes.md). It is shown on the shards' logic
  alone, and has not been tried on real processes.
- **How it shows:** a shard goes back to before a `shard add`, and no other that it knows of remembers the new one. A client whose map is
  from before the add too writes a key that has moved, before the managers have given the shard the map. The write is confirmed, and then lost.
- **Cause:** neither side knows of the later map. The managers give it within about a second, if they can reach the shard.
- **Not taken:** serving nothing after a loss until the managers have spoken. A restart of PostgreSQL can count as a loss, so the store would
  then depend on the managers, and those of v0.5.0 do not give the map again.
- **Test:** `TestAGiverThatForgotAMoveTakesNoWriteFromAClientThatMissedIt` expects the failure.
