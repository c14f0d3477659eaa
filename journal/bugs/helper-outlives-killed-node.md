# A module's helper outlived a killed node

- **Found by:** a model testing replica limits and drains on a real cluster.
- **How it showed:** A node was killed, and a module's `Close` took longer than the 2 s that it then has. Its helper program still wrote after a later
  deploy had made `OlderVersionsGone` true.
- **Cause:** [Only the node](helper-outlives-crashed-process.md) killed the process's group, and the next node does not know of it.
- **Fix:** A process whose node has gone kills its own group as it ends.
- **What is left:** A helper lives on if its process is killed or crashes while it has no node, or has the library of v0.5.0.
- **Test:** `TestItEndsItsHelpersIfItsNodeHasGone`, and the tester's script.
