# One process wins every write of a key whose updates are slow (open)

- **Found by:** a model reading the store's turns.
- **How it showed:** Three writers each worked for 40 ms between a loss and the next write. In 5 s of simulated time one won 95 times, and the others never.
  With 20 ms they take turns, but a process runs all its waiting updates before it writes, so two callers of 20 ms are enough. Nothing is lost or wrong.
- **Cause:** The key is kept for a loser for only 25 ms. The last winner's write is already waiting then, and wins before the loser is back.
- **Considered, and not built:** The store could lengthen the turn of a writer that returns late. But a writer whose second run changes nothing, and whose next
  update loses again, looks the same, and would hold the key idle for the whole longer turn. The write could instead say how long its functions took.
  That needs a new field in the store's protocol, which servers of v0.5.0 would reject.
- **Way around:** Keep `change` quick, or call it from a method that is bound with `BindKeyed`.
- **Test:** `TestWritersWithSlowUpdatesTakeTurns` is expected to fail. It drives the store's own turns with simulated writers.
