# One long request put a NaN into the planner's logged state

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** On a quiet cluster the planner panicked under every leader, and later deploys were dropped.
- **Cause:** A period with work and no message divided 0 by 0 in the calibration, which was logged and inherited unchecked.
- **Fix:** Such a period is passed over, as is a second division of that kind. Costs and speeds that are no numbers are dropped on loading. A failing
  planner of a version that does not serve no longer holds up the other versions' orders.
- **Cost:** None.
- **Test:** `TestAPeriodWithWorkAndNoMessageLeavesTheCostsAlone` and `TestALoggedCostThatIsNoNumberIsNotLoaded`.
