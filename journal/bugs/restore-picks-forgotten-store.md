# restore-picks-forgotten-store

**Found by** a model testing recoveries and upgrades.

**Symptom.** A store moved to new servers, and the old ones ran on. The default restore brought back the old store, with 0 of 500 later records.

**Cause.** Nobody told the forgotten servers to stop. A target took any store of its cluster, and the catalog used the older one wherever the newer did not reach.

**Fix.** The label names one store, and `backup start` refuses any other's target. That also keeps a rehearsal from the real target. The managers tell a forgotten store's servers to stop, unless they are restored
managers whose plan no shard has confirmed. In a target of v0.7.0, an older store counts only until its successor's first base, and is never the default.

**Cost.** After the shards are forgotten, the backup needs an empty target, and the operator deletes the former one. The label's format is now 4.

**Rejected.** A new store could take over a target that has gone quiet. A real store that is cut off for a minute looks just the same.

**Test.** `TestAForgottenStoreStopsShippingUnlessARehearsalForgotIt`, `TestATargetOfTheLastReleaseBelongsToItsLastStore`.
