# Every zone could be drained, and no machine of one awaited

- **Found by:** a model reading the code. No release had it.
- **How it showed:** Three `drain --zone` commands at once drained all three zones. `await` never returned for a machine of a drained zone.
- **Cause:** The check for another zone ran outside the lock. `await` and a machine's state knew only of drained machines.
- **Fix:** The check runs under the lock, and all callers ask `Controls.Drains`.
- **Test:** `TestZonesThatAreDrainedAtOnceLeaveOne` and `TestAMachineOfADrainedZoneCanBeAwaited`.
