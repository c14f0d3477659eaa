# restored-managers-prune-backup

**Found by** a model testing backups.

**Symptom.** The retention was raised from a minute to a week. Managers were then restored from before that, and the shards deleted an instant that was 70 s old.

**Cause.** A shard obeyed any plan that differed from its own.

**Fix.** A shard keeps the date of its last order in its rows, and refuses an earlier one. Restored managers permit pruning only if a shard was already obeying their plan, and every shard has answered.

**Cost.** If the managers and the store are both restored, pruning waits for a new `backup start`, and `status` says so.

**What failed.** At first shipping waited too. A cluster that was restored whole then had no backup until the operator acted, and a second loss took 200 of 200 later records.

**The same mistake.** `backup start` without `--retention`, as to change the keys, cut a longer retention to a week. It now keeps it (`TestADefaultRetentionShortensNone`).

**Test.** `TestRestoredManagersDoNotShortenTheRetention`, `TestRestoredManagersGoOnWithAPlanThatTheShardsConfirm`.
