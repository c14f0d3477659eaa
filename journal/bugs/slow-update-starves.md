# One process wins every write of a key whose updates are slow

- **Found by:** a model reading the store's turns.
- **How it showed:** Three writers each worked for 40 ms between a loss and the next write. In 5 s of simulated time one won 95 times, and the others never.
  With 20 ms they take turns, but a process runs all its waiting updates before it writes, so two callers of 20 ms are enough. Nothing is lost or wrong.
- **Cause:** The key is kept for a loser for only 25 ms. The last winner's write is already waiting then, and wins before the loser is back.
- **Considered, and not built:** The store could lengthen the turn of a writer that returns late. But a writer whose second run changes nothing, and whose next
  update loses again, looks the same, and would hold the key idle for the whole longer turn.
- **Fix:** Each write says how long its process's waiting functions take, and the turn is longer by twice that, up to a second. Servers of v0.6.0 are not sent the field.
  On a real shard and a shared host, three processes with 60 ms updates needed 13 s to get 8 each without it (one run), and 4 s with it (the mean of ten).
- **Cost:** A slow writer that loses and does not come back leaves the key idle for that longer turn.
- **Tests:** `TestWritersWithSlowUpdatesTakeTurns`, `TestAWriteTellsTheStoreHowLongItsUpdatesTake`.
