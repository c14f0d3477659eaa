# A new leader forgot that a node was restarting

- **Found by:** a model testing the control plane, as a lead.
- **How it showed:** A node had the only label for a module, and was stopped for 20 s. With the leading manager killed meanwhile, 81 requests were refused. Without that, all waited and succeeded.
- **Cause:** Only the leader's memory says that the module's last replica was on a node that had been told to stop. To the next leader the module is simply missing.
- **Fix:** The leader logs those modules, with the time at which each went, before it sends the orders that await them. A new leader starts from that record.
- **Test:** `TestANewLeaderAwaitsTheModuleOfARestartingNode`, which was an expected failure.
