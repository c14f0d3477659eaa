# A repeated rollback let through a deploy that was still building

- **Found by:** a tester, which is a model. A `rollback` repeated the one that served, and succeeded. A deploy that had begun before it then went live.
- **Cause:** A deploy is dropped if a rollback has a version that was given out after its command began. A repeat takes no version.
- **Fix:** The managers count the repeats, and a deploy says what the count was when it began.
- **Test:** `TestARepeatedRollbackDropsADeployThatBeganBeforeIt`.
