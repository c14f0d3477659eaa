# A quick rollback refused the writes of a module that was closing

- **Found by:** a model testing leases and placement.
- **How it showed:** A module stored its buffer in `Close`, which took 4 s on one machine of three. A bad build was rolled back meanwhile, and 17 of 100 acknowledged events were stored.
- **Cause:** An adoption ends the old version's right to write. It went ahead by the rule for a cut, which does not wait for the last few machines.
- **Fix:** An adoption waits for what the store's fence waits for: every leased machine has said that its modules have closed. If that takes too long, the rollback starts new processes, and the old ones keep their 90 s.
- **Not taken:** Letting the closing module write under the rollback's number would also let a machine that was away for an hour do so.
- **Cost:** One slow `Close` delays a rollback by up to 5 s, and then by a fresh start.
- **Tests:** `TestARollbackAdoptsAStandbyOnlyOnceEveryModuleHasClosed` and `TestARollbackStartsBesideAStandbyThatGoesOnClosing`.
