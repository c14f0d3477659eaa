# stopped-backup-is-pruned

**Found by** a model testing recoveries and upgrades.

**Symptom.** A follower was paused during `backup stop`. When it came to lead a minute later, it pruned the stopped backup.

**Cause.** A stop left no trace in the shard, and the managers repeated it only until the leader had obeyed.

**Fix.** The stop is committed in the shard with its date, and the managers go on repeating it. The retention counts back from the managers' last word to the server, so a stale plan deletes nothing more.

**Cost.** Nothing expires while the managers are down.

**Test.** `TestAShardRefusesAPlanFromBeforeItsStop`.
