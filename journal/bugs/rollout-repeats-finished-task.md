# rollout-repeats-finished-task

**Found by** a model testing tasks, indexes and schemas. Ten attempts returned nil during a deploy and an outage of 18 s, and all ten tasks ran again.

**Cause.** A process stopped repeating the write that ends an attempt as soon as its version stopped serving.

**Fix.** It goes on until the attempt would count as lost. The read of tasks that have just been claimed had no second try at all, and now follows the same rule.

**Cost.** While the store is down, a drain may wait for an attempt's `Timeout` and 15 s more.

**Test.** `TestADrainStoresTheEndOfAnAttemptAfterAnOutage`.
