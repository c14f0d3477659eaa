# `restore store FILE` dropped later keys without consent

- **Found by:** a model testing what the manual admits.
- **How it showed:** A payment was made after the backup, and the store lost its disks. The restore needed no flag and gave no warning, and a retry
  paid again.
- **Cause:** Only the restore of a continuous backup read `--accept-data-loss`.
- **Fix:** The restore of a file is refused without that flag if a shard has lost its records, or holds an unfinished restore of an instant. It always
  says what the file lacks. A new store needs no flag, since it has confirmed nothing.
- **Cost:** A script that restores a file over lost shards needs the flag.
- **Test:** `TestAFileReplacesALostShardOnlyWithConsent`.
- **Notes:** Waiving the flag if the managers saw no write since the backup was rejected. They look once a second, so a write just before the loss
  leaves the same managers and the same empty shard as no write. The checks backup-to-link-leaves-old-target, repeated-restore-runs-job-twice,
  interrupted-restore-cannot-repeat and replaced-replica-blocks-restore restore a file over wiped disks without the flag. They are outdated by that
  one argument, and were run with it.
- **A second look:** The refusal protects no write that still exists, since the shards are empty by then. It asks consent for keys that would run again. Those checks
  confirm no client's write after their backup, but nothing that survives can show that. Running nodes could vouch only for processes that still live, and in
  repeated-restore-runs-job-twice the nodes die with the store. Add one keyed payment in the last 100 ms before that, and every survivor holds the same bytes. The backup
  checker does confirm writes after its file. So the rule stays.
