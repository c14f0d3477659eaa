# Fixed: a copy's goroutine wrote to the real store

- **Found by:** a model that checked copies of requests. A module that was falsely declared `Contained` retried a write with the context of `open`, and got through after 5 s.
- **Cause:** The mark on a copy's goroutines ran out. It also never reached a timer or a batcher.
- **Fix:** [Two rules](../kept-contexts.md), one for the context and one for the goroutine.
- **Tests:** `TestAGoroutineThatACopyLeavesBehindNeverGetsThrough` and `TestACopyCannotHandItsWritesToTheContextOfOpenOrBackground`. Both fail without it.
