# A woken process opened a second replica of a limited module

- **Found by:** a tester, which is a model, by pausing a machine for longer than a lease while a process started there. The store took the writes of the second replica's `Close`.
- **Cause:** After a lapse, a node withholds the lease from a process that holds a module which has moved. It went by the process's last report, and this one had yet to report anything.
- **Fix:** A module counts as held from when its order is sent. If the process never speaks of it, the node replaces that process after 5 s without a lease, as it does one that does not close the module.
- **What is left:** The woken process may still run the module's `open`, but it has no lease, so it can neither write nor take a call.
- **Test:** `TestAProcessThatWasToldToOpenALimitedModuleCountsAsItsHolder`.
