# `rollback` exited 0 and dropped no deploy

- **Found by:** a model's independent check of the promises.
- **How it showed:** Within a minute of one rollback, a second `rollback` succeeded and changed nothing, although a new deploy was under way.
- **Cause:** The command was taken for a repeat of the first.
- **Fix:** An earlier commit makes such a repeat drop every deploy that has not been cut to.
- **Cost:** None.
- **Test:** `TestARepeatedRollbackDropsADeploy`. The probe passes.
