# A process could refuse a method's calls without ever being replaced

- **Found by:** a model reading the code, as a lead. It was shown in a test.
- **How it showed:** Calls hung on every replica for two minutes, so a process with a `MaxReplicas(1)` module began to refuse them before its replacement.
  All but one then gave up. It went on refusing for as long as the other replicas stalled.
- **Cause:** A replacement needs three leaked calls, but the refusal lasted while any was left.
- **Fix:** The refusal ends with fewer than three, so that new calls can show whether the method works.
- **Test:** The last part of `TestAProcessWithAnOnlyCopyHasNoCallToWaitForWhenItIsReplaced`.
