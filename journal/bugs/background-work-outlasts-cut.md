# A cut-off node's background work could outlast a cut

- **Found by:** a model testing leases and placement, by reading. Nobody saw it on a cluster.
- **Cause:** A node agrees to an early cut by giving up its right to admit requests, but keeps its lease. Background work stopped only on the orders that followed. If the node was cut off just then, the old version's work ran beside the new one's for up to a lease.
- **Fix:** The node tells its processes when that right ends, and they stop background work by their own clocks. If the cut is called off, the work starts again, as after a lapse of the lease.
- **Cost:** Each process gets a few more orders before a cut. A program with the library of v0.7.0 behaves as before.
- **Tests:** `TestAProcessIsToldOfACutThatItsNodeHasAgreedTo` and `TestBackgroundWorkStopsAtACutThatItHearsNothingMoreOf`.
