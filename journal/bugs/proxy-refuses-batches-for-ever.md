# After one overload, HAProxy refused a client's batches for ever

- **Found by:** a tester, which is a model. It was never released.
- **How it showed:** Long after a crowd had left, HAProxy refused three fifths of each batch of 40 that came every 2 s.
- **Cause:** A batch after a pause finds no recent answers, so part of it is refused, and each of HAProxy's own refusals prolonged the throttle.
- **Fix:** Such a refusal prolongs it only within 5 s of a gateway's mark.
- **Cost:** If a crowd is throttled so far that nothing is marked for 8 s, it reaches the gateways again until the next refusal.
- **Test:** `TestAThrottleDoesNotKeepItselfGoing`. Its first draft sent a batch's requests one at a time and passed without the fix, since each answer raised the allowance. It now fails without it.
