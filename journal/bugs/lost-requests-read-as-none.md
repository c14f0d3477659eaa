# Requests that were lost with their machines read as no failure (open)

- **Found by:** a tester, which is a model.
- **How it shows:** A zone was frozen for 2 s and killed. After 12 s the page showed no failure, though 78 requests were lost.
- **Cause:** `page.gap` allows for unreported requests only while a machine is silent, and not once it has expired.
- **Test:** `TestFailuresAreNotCalledNoneJustAfterAMachineHasDied` is expected to fail.
