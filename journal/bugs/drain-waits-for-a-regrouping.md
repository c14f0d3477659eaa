# A drain waits for a module that a regrouping has left short of replicas

It is what remained of [an earlier one](repair-waits-for-its-turn-in-a-regrouping.md).

- **Found by:** a model's random test of drains and deaths during a zone's outage. The drain took over 45 s in 12 of 1,000 simulated runs. A node that gets SIGTERM waits only for 60.
- **Cause:** A draining machine keeps a module that has too few other replicas. Whenever another replica started, a machine that was staying gave up its own copy first.
- **A wrong guess:** We thought that the machines which were to start the replicas waited for their turns. Giving them the first turns ([patch](../patches/drain-turns.patch)) left 11 slow drains, and gained nothing beside the fix.
- **Fix:** Draining machines give up modules before any other does. That cured 11 of the 12 runs, and slowed two others.
- **What was left:** In 3 of 1,000 runs, the machines that were to start a replica had no memory for it until other modules had moved.
- **Second fix:** After 20 s, a draining machine gives a module up if half of the usual floor still serves, and never its last replica or a saturated one. A stopping node would otherwise take all of its modules away at once.
- **Tests:** `TestADrainingMachineIsTheFirstToGiveUpAModule` and `TestADrainDoesNotWaitForAModuleThatIsShortOfReplicas`. `TestRepairsAndDrainsGoOnThroughAZonesOutage` no longer waits for the move to end.
