# A machine that lost its binary had its only replica doubled

- **Found by:** a model testing leases and placement.
- **How it showed:** A node lost its directory, and one of its processes crashed. A second copy of a `MaxReplicas(1)` module opened before the first had closed, and 26 of 70 invoice numbers were given twice.
- **Cause:** The manager hid a machine with a problem from the planner. The planner takes a machine that it does not see to have lost its lease 12 s later, but this one was renewing it.
- **Fix:** The planner sees every machine that is up and may have a copy. One that cannot run the version is drained, so its copies count until it says that they have closed. A status that names a module which does not exist hid its machine in the same way, and now drains it too.
- **Not taken:** Counting the machine as silent but leased would keep the module there for good, even after its own process had crashed.
- **Test:** `TestAMachineThatCannotRunTheVersionStillCountsForItsOnlyCopy`.
