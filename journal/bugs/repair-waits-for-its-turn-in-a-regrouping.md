# A module that lost its last replica in a regrouping waited for a machine's turn

- **Found by:** a model's random test of drains and deaths during a zone's outage.
- **Cause:** The planner repairs only a layout that breaks a rule, and it checked the one that the fleet was moving to. That had the module on other machines, which
  waited for their turns. A draining machine waited for its own. In twelve simulated moves of 24 machines each, the ledger had no replica for 14 to 132 s after its machines died.
  Draining them took 62 to 193 s, and a node that gets SIGTERM waits only for 60.
- **Fix:** A move by turns is given up once no machine that stays has some module, and a repair follows. A draining machine needs no turn.
  The same runs now take 14 s, of which 13 are the dead machines' leases, and 5 to 7 s.
  A drain [still waits](drain-waits-for-a-regrouping.md) for a module that has other replicas, but too few. That took over 45 s in 2 of 200 random runs.
- **Test:** `TestNoRepairOrDrainWaitsForItsTurnInARegrouping`.
