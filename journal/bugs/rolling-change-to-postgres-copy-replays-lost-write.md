# Pointing a shard's servers at a copy, one at a time, replayed `done` for lost writes

- **Found by:** a model trying to break the fixes. v0.5.0 has it too.
- **How it showed:** The second server went on writing to the old database after the first had moved. When it moved too, it noted no loss, and 6 retries were told `done`.
- **Cause:** A restarted server knew only its first commit under the old database's start, which the copy holds.
- **Fix:** Its file now has [its last commit](postgres-resumed-from-memory.md), so it notes the loss when it moves.
- **Fixed later:** Until then the two servers [served different databases](postgres-servers-serve-two-copies.md), and what went to the old one was lost.
- **Cost:** That of the file.
- **Test:** `TestAServerThatMovesLateToACopyNoticesWhatItWroteMeanwhile`.
