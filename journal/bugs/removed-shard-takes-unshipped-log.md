# removed-shard-takes-unshipped-log

**Found by** a model testing the operator's tools.

**Symptom.** A shard was removed while the target was away, and the command said to empty its servers. The instants of the outage could not be restored.

**Cause.** A removal ended when the slots had moved, though the shard had the only copy of its unshipped log.

**Fix.** The managers end a removal only once the shard has shipped its last commit. If the backup is failing, the command says so and fails, and the removal ends by itself later.

**Cost.** A removal takes a second or two longer. No other change of the layout begins until the backup is mended or stopped.

**Test.** `TestARemovalWaitsUntilTheShardsLastWritesAreBackedUp`.
