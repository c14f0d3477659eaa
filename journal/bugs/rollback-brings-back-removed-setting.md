# A rollback brought back a setting that the operator had removed

- **Found by:** a model testing the unreleased changes.
- **How it showed:** A revoked key served again, for every setting whose field has a capital.
- **Cause:** A program listed its settings as spelled, and the managers looked them up in lower case.
- **Fix:** Both sides are compared in lower case.
- **Cost:** None.
- **Test:** `TestARollbackCarriesTheSettingsThatItsBinaryKnows`.

## Builds with the library of v0.5.0

- **Cause:** They list no settings, so one that a file no longer gives could not be told from one that the code no longer has.
- **Fix:** Such a binary names each setting that it rejects. So a node runs it once in the role that `deploy` uses, with the other build's settings
  added. If no node can ask the serving binary, the rollback is refused, and `--with-settings` still works. If none can ask the earlier one, it gets
  only the settings that it has had, and the command names the rest.
- **Cost:** Such a rollback waits for a node to fetch and run each binary, for at most 5 s each, and only if the two files give different names.
- **Test:** `TestARollbackOfAnEarlierLibraryKeepsASettingRemoved` and `TestARollbackDoesNotGuessWhetherASettingWasRemoved`. The tester's script
  passes with two real builds of v0.5.0.
- **Notes:** Searching the binary for a field's name would find `Timeout` in every Go program. Running it on the manager or on the operator's own
  machine would give the program their credentials.
