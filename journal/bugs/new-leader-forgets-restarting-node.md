# Open: a new leader forgets that a node is restarting

- **Found by:** a model testing the control plane, as a lead.
- **How it showed:** A node had the only label for a module, and was stopped for 20 s. With the leading manager killed meanwhile, 81 requests were refused. Without that, all waited and succeeded.
- **Cause:** Only the leader's memory says that the module's last replica was on a node that had been told to stop. To the next leader the module is simply missing.
- **Fix:** None has been tried. It needs that fact, and its time, in the managers' log. Calls are refused after 3 s, as in v0.5.0, and nothing is lost.
- **Test:** `TestANewLeaderAwaitsTheModuleOfARestartingNode` is an expected failure.
