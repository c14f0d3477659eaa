# A node that got its name back served from a stale copy

- **Found by:** a model testing placement on a real cluster.
- **How it showed:** A machine was frozen, and another node took its name and its `MaxReplicas(1)` counter. That one died, and the first thawed.
  After a confirmed 13 the next number was 4, with or without a change of leader.
- **Cause:** The [holder of such a module](new-leader-revives-moved-limited-copy.md) and the slots of a plan both went by the machine's name alone.
- **Fix:** The holder is a name and an incarnation, in the log and in the plan. Orders give the module to no other incarnation. A namesake that has
  a copy must close it first. One that has none becomes the holder, which is logged before it is told.
- **Not taken:** Logging the incarnation alone. Orders do not wait for the planner, so the old copy would have been leased until the planner's next step,
  and a namesake could have started a copy that the log knew nothing of.
- **Cost:** A node that restarts gets such a module one step of the planner and one entry in the log later than its other modules.
- **What is left:** Nothing that we know of. A leader whose disk was full used to log no new holder. A decided plan is logged as a repair, which nearly full disks take. If the log refuses all the same, the nodes get no plan that adds a limited copy.
  A model ran this case once with nearly full disks under all managers and a change of leader, and the numbers went on rising. Disks with no free byte were not tried.
- **Test:** `TestAnOnlyCopyMustCloseOnceANamesakeHasHadTheModule`, and `TestANodeKeepsItsOnlyCopyThroughAnElection` for a copy that must stay.
