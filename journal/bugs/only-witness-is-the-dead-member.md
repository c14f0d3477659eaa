# A member's only witness is the one that has died

- **Found by:** a model that repeated `TestCrashesWhileAMemberIsDown` on starved cores, after it had failed once in CI.
- **How it showed:** One member of three was dead and the others had confirmed writes. One of those crashed, and never counted again. No write was lost.
- **Cause:** Its peer had come to count after its last request for a token, so it held only the dead member's, for up to a second. The test waited for one token and did not ask whose, and 18 of 589 starved runs began so.
- **Fix:** A replica asks a peer as soon as that is trusted, and [takes a token that it lacks at once](../prompt-renewals.md). The test waits for the living member's token.
- **Test:** `TestACrashAfterOneMinorityHasRelievedAnotherNeedsNoOperator`.
