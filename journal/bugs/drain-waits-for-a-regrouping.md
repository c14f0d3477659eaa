# A drain waits for a module that a regrouping has left short of replicas

This bug is open. It is what remains of [an earlier one](repair-waits-for-its-turn-in-a-regrouping.md).

- **Found by:** a model's random test of drains and deaths during a zone's outage.
- **Cause:** A draining machine keeps a module that has too few other replicas, and the machines that are to start those wait for their turns.
- **Cost:** In 2 of 200 simulated runs the drain took over 45 s. A node that gets SIGTERM waits only for 60.
- **Test:** `TestADrainDoesNotWaitForAModuleThatIsShortOfReplicas`, an expected failure.
