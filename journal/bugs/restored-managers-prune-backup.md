# restored-managers-prune-backup

**Found by** a model testing backups.

**Symptom.** The retention was raised from a minute to a week. Managers were then restored from before that, and the shards deleted an instant that was 70 s old.

**Cause.** A shard obeyed any plan that differed from its own.

**Fix.** A shard keeps the date of its last order in its rows, and refuses an earlier one. Restored managers give out their plan only if a shard is obeying it, and permit pruning only once every shard has answered.

**Cost.** If the managers and the store are both restored, the backup waits for a new `backup start`, and `status` says so.

**Test.** `TestRestoredManagersDoNotShortenTheRetention`, `TestRestoredManagersGoOnWithAPlanThatTheShardsConfirm`.
