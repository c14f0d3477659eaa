# A check of the fixes to secrets, rollbacks, the backup's age and promotions

A model that wrote none of these changes read them, and tested them on real processes.

## What it found

- **The automatic rollback can serve settings that nobody deployed** (automatic-rollback-widens-grant). This is new in fbf08aca. The earlier binary gets the serving file without the lines that it does not know,
  even within an item of a list. A guest's grant lost `readonly = true`, and the guest could write. v0.9.0 refuses that rollback.
- **A rollback revives a rotated key if its setting was renamed** (rollback-revives-renamed-key). Both a plain `rollback` after `secret set` and the runtime's own rollback do so. v0.9.0 does too.
- **`secret set` can report a rotation that did not happen** (secret-set-behind-rollback-keeps-old-key), if it waits behind a rollback to a file that has the key's value. v0.9.0 does too.

## What held

- Three files that misnamed a secret or lacked the first line were refused. A `secret set` that the runtime's rollback overtook ended with the new value serving. Two rollbacks after a further `secret set` went no further back.
- After a restore of the managers from within a watch, a bad build was judged again and rolled back with the present secret. A good build stayed, although one of its routes had always failed 15% of its requests.
- The backup's age and `backup verify` gave no false alarm through elections, an outage of a shard and of all managers, an added and a removed shard, and a stop and a start. The outage of the shard was reported.
  A restore at the end had all 975 confirmed writes. The backup also stayed green with new managers over shards of v0.9.0, and with one shard of each release. The new `backup verify` accepts a backup that v0.9.0 wrote.
- A dropped PostgreSQL standby did not serve under restored managers, after those had restarted, or under managers that were bootstrapped anew. If it was promoted after a restore and a `shard vouch`, the shard stopped as one that had gone back.
  The right standby served with all its writes after `shard vouch`. An ordinary failover needed no such command, and served 3 s after its store servers were started.
- The cases green-backup-stops-at-managers-election, restored-managers-trust-dropped-standby, secret-set-empties-index and up-stops-before-secret-can-be-set pass.

## The replaced tests

These verdicts come from reading the tests.

- In rotated_test.go, the successor of "a flag is the fault" is as strict: it checks the binary, the exact settings and the notice. The row "the binary has lost a setting" keeps the old expectation.
  The new row "the key has another name" does not test a renaming, since its bad binary still knows the old name.
- restarted_test.go now compares the active rollout and not the whole state. That is narrower, but it still fails if a repeated rollback drops the restart, which is its purpose.
- The stand-in for the managers sets `Recent` as real managers do unless they were restored, and a new test covers the other value.
- TestABackupFromABadBuildsWatchBringsBackNoBadBuild is stricter than before.
- The change to hidden_test.go belongs to 8990e72d, which was not part of this check.

## What was not tried

- The check never made `backup verify` fail for the end of a backup, and did not use a bucket or shift a clock.
- It did not repeat the cut links of the backup's case with store servers of v0.9.0. By the code, those report no tenure, so `status` would stay green until they are upgraded.
- It did not measure a failover under managers of v0.9.0, since new store servers refuse to start under those.
- It did not run a repeated rollback against a deploy that is still building, or rotate a secret under an index whose field marshals itself.
