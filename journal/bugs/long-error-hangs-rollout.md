# A long error from `open` hung a rollout

- **Found by:** a model testing the control plane.
- **How it showed:** A build whose `open` returned 9 MiB of text could not be dropped, and the mended one waited behind it.
- **Cause:** The text became the rollout's reason, and the managers' log refuses so large a command.
- **Fix:** The process and its node cut such texts to 2,000 bytes of valid UTF-8, and so does every change of the rollouts' state.
- **Cost:** `deploy` shows only the start of a long error.
- **Test:** `TestTheProgramsErrorsCannotOutgrowTheLog`.
