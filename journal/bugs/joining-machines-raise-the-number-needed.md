# Machines that joined raised the number of machines needed

- **Found by:** the first run of `BenchmarkADay`.
- **How it showed:** An autoscaler went from 12 machines to 90 in 82 s, at a load that 12 could carry.
- **Cause:** The CPU with which new machines opened their modules counted as load, and as the cost of calls.
- **Fix:** While machines change, the number [goes by the counted requests](../following-the-day.md#the-number).
- **Test:** `TestMachinesThatJoinDoNotRaiseTheNumberNeeded`. Without the fix, it went from 12 to 24.
