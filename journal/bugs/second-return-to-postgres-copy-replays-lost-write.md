# A second return to a running copy of a database replayed a lost write

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model reading the code while it fixed a neighbouring bug. It was shown in a test with real databases.
- **How it showed:** A shard's server was restarted on a copy, then on the original, and then on the copy again, while both kept running. Retries were told
  `done` for the writes that had gone to the original.
- **Cause:** The server's file named only the original's start, and the copy does descend from that start.
- **Fix:** The file also has the time of the commit with which the server changed to that start, and the rows must hold that commit.
- **Cost:** None. A file without the time is still read.
- **Test:** `TestASecondReturnToACopyThatKeptRunningIsALoss`.
