# Fixed: a release that hung while polling passed

- **Found by:** a tester, which is a model, before any release had it. A release polled a record without end for one request in ten, and was cut to.
- **Cause:** Its copy was stopped after 10 s for old data, before its timeout.
- **Fix:** A copy whose data is too old goes on with the present data, and shows only whether it hangs.
- **Tests:** `TestACopyThatPollsHangsAndIsGivenNothingTooOld`.
