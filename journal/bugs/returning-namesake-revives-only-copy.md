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
- **What is left:** A leader of v0.5.0 logs no holder, and one whose disk is full logs no new one. The next leader then knows no more than the log does.
- **Test:** `TestAnOnlyCopyMustCloseOnceANamesakeHasHadTheModule`, and `TestANodeKeepsItsOnlyCopyThroughAnElection` for a copy that must stay.
