# Managers that were founded again could not deploy to running nodes

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The deploy hung, and after a node's restart version 1 served after version 3.
- **Cause:** The numbers began again at 1, below the nodes' floor.
- **Fix:** Nodes report their floor. Managers that have never cut to a version, and meet a node that has a floor, take their numbers from the date.
- **Cost:** None.
- **Test:** `TestManagersThatAreFoundedAgainNumberAboveANodesFloor`.
- **Notes:** I first let any node's floor set the next number. The test of nonsense from nodes showed that one bad status could then restart a healthy
  cluster's numbering.
