# A killed node's process closed a limited module beside its new copy

- **Found by:** a model testing the control plane, as a lead.
- **How it showed:** A node was killed and started again at once. Its `MaxReplicas(1)` module opened while the old copy's `Close` was still running.
- **Cause:** A process has 2 s to close once its node has gone, and the next node knew nothing of it.
- **Fix:** If a program has such a module, its processes inherit a lock from their node. The next node waits for that lock before it reports to the
  managers. That works with the library of v0.5.0 too, but not for the processes of a node of v0.5.0.
- **Not taken:** Exiting without `Close` would leave the module's outside locks and buffers as a crash does.
- **Cost:** Such a node starts up to 2 s later after a kill, or 5 s if a process does not exit.
- **Test:** `TestANodeWaitsForTheLastNodesLimitedModules`.
