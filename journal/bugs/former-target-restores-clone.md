# The real cluster restored a clone's records from its former target

- **Found by:** a model trying to break the backup's histories.
- **How it showed:** The backup had moved to a new target. A rehearsal from earlier snapshots of the managers then shipped to the old one, and the real cluster's restore from that brought 200 test records, unasked.
- **Cause:** The managers' present history is not noted in a former target, so the restore took that target's last one. No real shard was there to contest it.
- **Fix:** If the last history has the managers' identity and they do not know it, the restore also offers the last that they do know, and asks for `--history`.
- **Cost:** That question.
- **Test:** `TestAFormerTargetGivesNoClonesRecordsUnasked`, which was seen to fail.
