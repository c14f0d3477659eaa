# revived-shard-counts-as-removed

**Found by** a model testing the operator's tools.

**Symptom.** Managers from before a `shard remove` restored the store with that shard. `backup verify` then refused a good backup in 24 of 30 tries.

**Cause.** The old note of removal excused the shard's new chain, so the default instant did not wait for it.

**Fix.** A removal counts only if it came after the note which says that the shard is needed.

**Cost.** None.

**Test.** `TestAStoreThatIsRestoredIntoFewerShardsNeedsOnlyThose`.
