# `OlderVersionsGone` was true while a killed node's old process closed

- **Found by:** a model testing deploys on a real cluster.
- **How it showed:** A node was killed and restarted while a standby was in a slow `Close`. The standby wrote 19 more rows to the program's own database after the new
  build had migrated it. A process that is paused can do so at any later time.
- **Cause:** A node reported only the processes that it had started itself, and the managers took that for the machine's word. Drains and the list of machines did too.
- **Fix:** Every process inherits the lock on a file that its node made. A later node says `Orphans` in its status while any such lock is held. The machine then holds
  the stage `Alone` back, with a notice, and is not empty. As before, a node waits to start only for a program with `MaxReplicas`: it served after 0.3 s with and without the fix.
- **Not taken:** Giving every process the one lock that existed would delay each restart. Withholding `Oldest` would also hold up rollouts, which need only the end of a lease.
- **Wrong guess:** My first two scripts killed the node as `Close` began, and showed nothing. The rollout then waits out the dead node's lease, which outlasts the orphan.
- **Cost:** Two empty files in the node's directory, and a field in the status that managers of v0.5.0 ignore. With the library of v0.5.0 a helper inherits the lock too,
  and counts as an orphan once its node has been killed.
- **What is left:** A killed node whose directory was emptied or changed is [covered since](emptied-node-hides-older-version.md).
- **Tests:** `TestANodeKnowsOfEarlierNodesProcessesUntilTheyExit` and `TestAnOrphanedProcessHoldsBackAloneAndADrain`.
