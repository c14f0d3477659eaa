# A repeated restore deleted a live Job's claim

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** About 20 s after a restore that had been interrupted and repeated, a Job ran in two processes.
- **Cause:** Erasing the first attempt's records left their alarms, and an alarm deletes its key without reading it.
- **Fix:** Erasing cancels each record's alarm.
- **Cost:** None.
- **Test:** `TestARepeatedRestoreLeavesNoAlarmOfTheFirst`.
