# A route that overloaded the store was hardly limited

- **Found by:** a model looking for the [same mistake](derived-context-hides-overload.md) elsewhere, and shown on real processes.
- **How it showed:** A route without keys stored 400 values of 200 KiB a second, in a shard whose servers were paused for most of each 60 ms. In 35 s,
  4,725 requests timed out as `unknown`, and after the first 5 s about 7 a second were served. The manual said that waiting for the store counts as queueing.
- **Cause:** The store's client noted its wait in the module's context, which leads nowhere. Only the waits for idempotency keys had ever counted.
- **Fix:** A `Get`, `Put`, `Delete` or `Update` that succeeds after 100 ms or more counts as queued. The same run then had no `unknown`, and served about 90 a second in 250 ms.
- **Not done:** Counting every wait, as the dead code meant to, cured that run too. But a request that makes hundreds of quick operations would then look like a long queue.
- **Cost:** Each operation reads the clock twice more. After a stall of the store, routes without keys are limited for a moment, as those with keys already were. [A very slow one was refused](store-stall-makes-slow-route-shed.md), which is fixed.
- **Test:** `TestOnlyALongWaitForAStoreThatAnswersIsAQueue`.
