# `OlderVersionsGone` was true while a cut-off machine ran the old build

- **Found by:** a model checking clients' records against the promises.
- **How it showed:** The old build's timer went on flushing behind a partition, and its `Close` began 10 s after the new build had migrated.
- **Cause:** The end of a lease was taken for the exit of a process. Nothing ends a process whose lease has lapsed.
- **Fix:** As for [older-versions-gone-during-close](older-versions-gone-during-close.md). A machine also left the list on saying that it was leaving,
  or on going down while drained. It now leaves only if its last word was that it had no process, and a stopping node waits up to 3 s to say so.
- **Not taken:** Killing processes at every lapse would restart a whole fleet after a short outage of the managers.
- **Cost:** A dead machine keeps the flag false until it is removed. The notice `old_version_may_run` names it.
- **Test:** `TestAVersionIsAloneOnlyOnEveryMachinesWord` and `TestAMachineWithAClosingProcessIsNeitherDrainedNorGone`.
