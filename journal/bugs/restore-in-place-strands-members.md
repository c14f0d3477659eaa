# A restore at the backup's addresses was refused by every member, with the wrong advice

- **Found by:** a model testing the fix for rehearsals. It was never released.
- **How it showed:** Most managers had been replaced since the backup. They were restored at the first addresses with no flag, and nothing served.
- **Cause:** The members cannot tell that from a rehearsal on the former hosts, so they rightly refuse. But neither their error nor the manual named `--take-over`.
- **Fix:** Both do now, and the command and `status` show the error.
- **Cost:** The operator must empty the managers, and restore them again.
- **Test:** `TestAnOutdatedListLeadsToNoOtherCluster`.

The first test failed with the rule removed, and each passed 20 times under the race detector on busy cores.
