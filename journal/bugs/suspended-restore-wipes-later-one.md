# A restore that was given up for dead emptied the serving store

- **Found by:** a model testing recoveries and upgrades.
- **How it showed:** `restore store TARGET` froze, and was run again. When the first command woke, it emptied the serving shards: 0 of 500 later
  records were left, and their key ran again.
- **Cause:** The command emptied whichever group each server had at that moment. The managers kept only a flag for their advice, which named no run.
- **Fix:** A restore is one logged operation with an attempt and a phase. A later run displaces it, and so does any generation. The managers stop the
  shards themselves. The command reads each server's group, then asks the managers whether it is still the logged run, and then orders the server to
  leave just that group. The last step, the generation, needs every shard to be held by that attempt, for a file's restore too.
- **Cost:** One question to the managers for each round of emptying, and one more key in their log. The command and the leading manager must both be
  of v0.8.0.
- **Test:** `TestASuspendedRestoreLeavesALaterOneAlone`, `TestARestoreGoesOnOnlyWhileItIsTheLoggedOne` and
  `TestARestoreOfAFileThatWasDisplacedBeginsNoGeneration`.
- **Notes:** Logging the run only when it stops the shards would have passed the case. But a command that froze while it fetched would then have
  restored again over its successor.
