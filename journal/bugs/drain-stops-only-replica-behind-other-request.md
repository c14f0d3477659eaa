# A drain kept an only replica down behind another module's request

- **Found by:** a model testing leases and placement.
- **How it showed:** A machine was drained while one of its modules ran a long export. Its idle `MaxReplicas(1)` module left the routes, but did not close, so no successor started.
- **Cause:** A stopping process kept all its modules until all its calls had ended.
- **Fix:** The node names the limited modules whose successors are waiting, and the process closes each as soon as it has no work of its own. Later calls go to the successor. A sick process that is replaced had the same fault, and the same cure.
- **What is left:** A program with the library of v0.7.0 behaves as before.
- **Tests:** `TestAProcessThatIsDroppedIsAskedForItsOnlyReplica` and `TestAStoppingProcessYieldsItsOnlyReplicaBesideAnotherModulesRequest`.
