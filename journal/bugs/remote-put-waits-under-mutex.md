# Open: a remote method's Put waits for a lock while it holds a mutex

- **Found by:** a model trying to break [the fix for calls that miss a write](running-call-misses-a-write.md), from which this is a regression.
- **How it shows:** A method holds its module's mutex over a `Put`, and two transactions each call it twice for one record. If the method is remote, the module stands still for 3 s, and one aborts.
- **Cause:** By reading, `awaitIfShared` waits until the write has its lock, and not only until it has reached its shard.
- **Fix:** None has been tried. The earlier fix stays, since its bug committed wrong results.
- **Test:** None.
