# Behind a proxy, the planner began to delay a booking's messages

- **Found by:** a model that studied where a booking's time goes.
- **How it showed:** With its hop gone, a booking had a median of 33.7 ms and a p99 of 44.3. Without the delay it had 27.7 and 36.7, at the same CPU.
- **Cause:** A busy fleet lets the messages of short routes wait, so that they share packets. "Short" counted only calls and hops. A booking has about 5.8 such messages with its hop and 4.2 without, and the limit is 5.3. Its waits for the store were not counted.
- **Fix:** A route whose requests mostly have an idempotency key is never delayed.
- **Test:** `TestARouteWithKeysIsNotDelayedOnceItsHopIsGone`.
