# After a second bootstrap, servers refused managers that were restored at new addresses

- **Found by:** a model testing the operator's tools.
- **How it showed:** The managers were bootstrapped again in place, and later restored elsewhere from a backup from before that. The store servers took them for another cluster.
- **Cause:** The bootstrap began a new lineage, and a member knew only its present one.
- **Fix:** A member also remembers the lineages of the clusters that were replaced in place, and follows their heirs.
- **Cost:** None.
- **Test:** `TestAnHeirTakesOverFromASecondBootstrap`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
