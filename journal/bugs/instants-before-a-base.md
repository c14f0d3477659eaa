# instants-before-a-base

**Found by** a model that listed what the manual admits.

**Symptom.** A shard is added, restored, reset or recovered, or its unshipped log outgrows its limit. The instants until its next base cannot be restored.
If the store is lost then, the backup lacks more than 5 s.

**Cause.** The shard serves while its base is being copied.

**What changed.** The backup's age now counts from the last instant that can be restored, a restore takes that one by default, and pruning keeps it.

**Still open.** No fix was built. A shard could serve nothing until it has a base, but then a target that is down would stop the store, and the manual promises that requests go on.
An added shard's log could be replayed from an empty base, but it commits before it has asked for the time, so its first writes could be dated too early.

**Test.** `TestTheFirstSecondsOfAnAddedShardCanBeRestored` is an expected failure.
