# A machine that returned could get orders from the plan that was being replaced

- **Found by:** a model testing leases and placement, by reading. Nobody saw it on a cluster.
- **Cause:** A plan that moves an only replica is logged before it is published. A machine that came back in between got fresh orders from the old plan, and so its old copy got a lease beside the successor.
- **Fix:** A machine with a limited module gets no orders until a plan has been made that saw it up.
- **Cost:** Those orders wait for one step of the planner, and for its write to the log.
- **Test:** `TestAMachineThatReturnsHasNoOrdersForALimitedModuleUntilThePlannerHasSeenIt`.
