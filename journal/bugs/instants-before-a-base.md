# The instants before a shard's next base could not be restored

- **Found by:** a model that listed what the manual admits.
- **How it showed:** A shard was added, restored, reset or recovered. If the store was lost before that shard's next base, the backup lacked more than 5 s.
- **Cause:** The shard took writes while its base was being copied.
- **Fix:** The managers give a new shard no slot, and cut to no version of a new generation, until the bases are there. They do not wait for a shard whose backup
  has a problem, or that has not begun to ship within 10 s, since the manual promises that requests go on while the target is down.
- **Cost:** `shard add` takes about 2 s longer. After a restore, requests are refused for as long as a base takes, which was 3 minutes for 50 million records.
- **Test:** `TestTheFirstSecondsOfAnAddedShardCanBeRestored` now runs the managers, and failed without the fix. `TestAGenerationWaitsOnlyForABaseThatIsComing` has the rule.
  `TestTheFirstSecondsOfAGenerationCanBeRestored` passed without the fix too, since an empty shard's base takes less than a lease.
- **What stays:** A target that is down when a base is due, or for longer than the log can be kept, leaves a gap. The manual gives that limit, and `status` shows it.

The new tests passed 20 times under the race detector on busy cores.
