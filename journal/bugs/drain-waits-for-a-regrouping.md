# A drain waits for a module that a regrouping has left short of replicas

This bug is open in part. It is what remains of [an earlier one](repair-waits-for-its-turn-in-a-regrouping.md).

- **Found by:** a model's random test of drains and deaths during a zone's outage. The drain took over 45 s in 12 of 1,000 simulated runs. A node that gets SIGTERM waits only for 60.
- **Cause:** A draining machine keeps a module that has too few other replicas. Whenever another replica started, a machine that was staying gave up its own copy first.
- **A wrong guess:** We thought that the machines which were to start the replicas waited for their turns. Giving them the first turns ([patch](../patches/drain-turns.patch)) left 11 slow drains, and gained nothing beside the fix.
- **Fix:** Draining machines give up modules before any other does. That cured 11 of the 12 runs, and slowed two others.
- **What is left:** In 3 of 1,000 runs, the machines that are to start a replica have no memory for it until other modules have moved. The drain could end sooner only by leaving the module with less capacity than a move allows.
- **Tests:** `TestADrainingMachineIsTheFirstToGiveUpAModule`, and `TestADrainDoesNotWaitForAModuleThatIsShortOfReplicas` as an expected failure.
  With `-upsets 1000`, `TestRepairsAndDrainsGoOnThroughAZonesOutage` also fails for this reason, on seeds 550 and 975. Before the fix it failed on three others.
