# advised-backup-start-buries-only-copy

**Found by** a model testing the operator's tools.

**Symptom.** After `shard forget` and `shard add`, `status` advised `backup start`. That backed the empty store up to the old target, so the default restore had 0 of 200 records. After a long outage it also pruned the only copy.

**Cause.** A target took any store of its cluster, and pruning went by the clock.

**Fix.** Those of [restore-picks-forgotten-store](restore-picks-forgotten-store.md) and [pruning-strands-lost-shard](pruning-strands-lost-shard.md). The old target is refused, and `status` asks for an empty one.

**Cost.** The same.

**Test.** `TestAForgottenStoreStopsShippingUnlessARehearsalForgotIt`.
