# Pointing a shard's servers at a copy, one at a time, replayed `done` for lost writes

- **Found by:** a model trying to break the fixes. v0.5.0 has it too.
- **How it showed:** The second server went on writing to the old database after the first had moved. When it moved too, it noted no loss, and 6 retries were told `done`.
- **Cause:** A restarted server knew only its first commit under the old database's start, which the copy holds.
- **Fix:** Its file now has [its last commit](postgres-resumed-from-memory.md), so it notes the loss when it moves.
- **Not fixed:** Until then the two servers serve different databases, and what goes to the old one is lost. The manual now says to stop every server, or the old database,
  first. Having the first server stop the second would let one wrong connection string take a healthy shard away from its real database.
- **Cost:** That of the file.
- **Test:** `TestAServerThatMovesLateToACopyNoticesWhatItWroteMeanwhile`.
