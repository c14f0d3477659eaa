# stuck-metrics-handler-skips-close

**Found by** a model that read `ServeMetrics`, and then ran a program whose handler never returns. After one scrape, its node took two minutes longer to stop, and the module's `Close` never ran.

**Cause.** The handler ran inside the node's call, and a process that stops waits for its calls before it closes its modules. The only test of a hang used a handler that
returns when its context ends, which promhttp's does not. Each later scrape also left one more goroutine behind.

**Fix.** The handler has a goroutine of its own, and the call returns at its deadline. At most four run at a time, so a process with four stuck gives no metrics until one returns.

**Test.** `TestAStuckHandlerHoldsNoCallAndDoesNotPileUp`.
