# A key that had only been refused was unknown after a change of CallerHeader

- **Found by:** a model restoring a check that an earlier fix had dropped from `TestAKeyRunsOnceAcrossAChangeOfCallerHeader`.
- **How it showed:** A build with a new `CallerHeader` refused a request, and was rolled back. The retry was told `unknown`, and could not run for 12 hours.
  It was shown in the gateway's tests, and not on real processes.
- **Cause:** This was a regression from [binding keys to their header](new-caller-header-runs-key-twice.md). A refusal released the caller's record, but never the binding.
- **Fix:** The first attempt only reserves the key, and releases the reservation if it is refused. Any other attempt first replaces the reservation with a final binding.
  Both are conditional writes on one revision, so a binding that a second attempt relies on is never released.
- **Cost:** With `CallerHeader`, a key's first retry and each refusal make one more durable write.
- **What remains:** If two refused attempts overlap, or the store fails during the binding, the key stays bound. Counting a binding's users would cure the first, at a write for every attempt.
- **Tests:** The restored check and `TestAKeyWhoseClaimWasRefusedIsFreeUnderAnotherCallerHeader` failed before the fix. `TestABindingIsReleasedOnlyIfNobodyElseReliesOnIt`,
  `TestOneCallersRefusalDoesNotFreeTheKeyThatAnotherHasUsed` and `TestAQuickRouteDoesNotShortenTheBindingOfASlowOne` guard the fix itself.
