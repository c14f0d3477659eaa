# A new leader started a second copy beside one that was still leased

- **Found by:** a model testing placement on a real cluster.
- **How it showed:** The node of a `MaxReplicas(1)` module stalled, returned and stalled again while its process worked on. The leader then changed.
  A second copy began after 3.1 s, and the first worked until 9.3 s.
- **Cause:** A new leader took an unheard machine to run its part of the logged layout. But the layout says where modules are going. After the first stall it
  named another machine. The same mistake missed a copy that was stopping or being measured, and one that was ordered but not yet reported. It also gave an
  unheard machine a copy that it had been waiting for, which made three of a module with a limit of two.
- **Fix:** The log lists every copy that counts against `MaxReplicas` or `MaxShare`, as ordered or as stopping, before nodes act on it. For such
  modules a new leader starts from that list, and not from the layout.
- **Not taken:** Adding each module to its logged holder would have covered only a limit of one.
- **Wrong guess:** One stall was not enough to show it. The planner gives the layout back to the holder as it returns, unless another machine is changing, or is silent with a limited module.
- **Cost:** Up to one more entry in the log for each start of such a module, and two for each stop.
- **What is left:** Nothing that we know of. A leader whose disk was full used to leave its last list. A decided plan is logged as a repair, which nearly full disks take. If the log refuses all the same, the nodes get no plan that adds a limited copy.
  That was tried on a real cluster only for [a module that moves](new-leader-revives-moved-limited-copy.md).
- **Test:** `TestANewLeaderCountsEveryLeasedCopy`, `TestANewLeaderGivesAnAbsentMachineNoCopyThatItWasWaitingFor` and `TestANodeKeepsItsOnlyCopyThroughAnElection`.
