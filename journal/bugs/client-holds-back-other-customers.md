# The Go client held back one customer for another's refusals

- **Found by:** a tester, which is a model.
- **How it showed:** With the credential in `X-Api-Key`, 109 of the other customers' 125 bookings were never sent.
- **Cause:** The throttle counted requests together by method, host, path and `Authorization` alone. A request that was held then competed for the one budget of retries.
- **Fix:** Each header, query parameter and field of the body's first KiB divides a path's requests into those whose value there has lately been refused, and the rest. A request is held only as far as the best served of its groups is. One that has never been sent asks the throttle again, and takes nothing from the budget.
- **Not chosen:** Counting together only requests that are alike in every part. One ID or trace header would then turn the throttle off.
- **What remains:** A customer who is refused once shares the greedy one's group for 2 s. A key in a binary body is told apart only if it is text.
- **Test:** `TestOneCustomersRefusalsHoldBackNoOther`.
