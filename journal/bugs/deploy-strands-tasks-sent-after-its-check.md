# A deploy stranded the tasks that were sent after its command

- **Found by:** a tester, which is a model. A queued build that lacked a kind of task was cut to while 200 were stored, and nothing named them.
- **Cause:** The check was made once, against the build that served when the command arrived.
- **Fix:** The leader reads the store from the deploy's turn on, and cuts only after a read that began once the version was ready. The old version can still send while it drains, so the rollout ends with one more read, after the fence, and names what is left. The notice `tasks_stranded` does so too, without waiting for the tasks to be late. A rollback is checked only at its command, since its turn comes at once.
- **The same mistake elsewhere:** The check for nodes of the previous release was also made once, and is now repeated until the cut. Schemas, settings and placement were already decided at the turn. A secret cannot be deleted while a queued build names it, and the check of `CallerHeader` counts the queued builds.
- **Test:** `TestADeployIsDroppedForTasksThatAreSentWhileItStarts`, `TestADeployNamesTheTasksThatTheOldVersionSendsAsItDrains` and `TestADeployIsDroppedForAnEarlierNodeThatComesUpWhileItStarts`.
