# `secret set` reported a rotation that did not happen

- **Found by:** a tester, which is a model. It set a secret while a rollback was starting, to a file that held the key's old value. The command exited with 0, and the old key served.
- **Cause:** The command took the end of its restart for success. But a restart takes its build when its turn comes, and that build did not name the secret.
- **Fix:** The command asks which of its secrets the serving version names, before and after. It fails if one is no longer named, or if none is after a restart.
- **Test:** `TestSettingASecretFailsIfARollbackBringsAFileThatDoesNotNameIt`, with the rollback ahead of the restart and overtaking it.
