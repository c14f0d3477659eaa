# A machine that returned ran a second copy of a limited module

- **Found by:** a model testing the control plane.
- **How it showed:** After a pause of 17 s, the old copy's background work ran beside the new one for up to 1.5 s.
- **Cause:** The lease came back before the orders. A new leader also gave the module back to the absent machine, and took whatever a returning one
  ran.
- **Fix:** After a lapse, a process with a `MaxReplicas` module is leased only once the orders of a recent session are applied, and it has given up
  what is no longer its own. The planner logs that an absent machine has lost the module, and stops a copy beyond the limit at once.
- **Not taken:** Holding every process until orders come would lengthen each outage of the managers, since a new leader waits for the fleet before it
  gives any.
- **Cost:** A node reconnects after a lapse. The old copy's `Close` [can write nothing](replaced-only-replica-overwrites-in-close.md).
- **Test:** `TestAfterALapseOnlyFreshOrdersCount`, `TestALimitedModuleIsNotLeasedAgainOnceItHasMoved` and
  `TestANewLeaderGivesNoLimitedModuleBackToAnAbsentMachine`.
