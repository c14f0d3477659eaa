# A schema that `deploy` did not see skipped every check

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A conversion was behind an environment variable that only the machines had. The deploy and the rollback exited 0, and the first
  build could not read the record.
- **Cause:** A process compared its modules, methods and routes with those that `deploy` saw, but not its tables or its rules for headers.
- **Fix:** It compares those too, and does not start if they differ.
- **Cost:** A program whose declarations depend on the environment needs the same environment for `deploy`.
- **Test:** `TestAProcessMustDeclareWhatWasDeployed`.
