# A rollback brought back a setting that the operator had removed

- **Found by:** a model testing the unreleased changes.
- **How it showed:** A revoked key served again, for every setting whose field has a capital.
- **Cause:** A program listed its settings as spelled, and the managers looked them up in lower case.
- **Fix:** Both sides are compared in lower case.
- **Cost:** None.
- **Test:** `TestARollbackCarriesTheSettingsThatItsBinaryKnows`.
- **Notes:** A build with the library of v0.5.0 lists no settings. A setting that its file no longer gives cannot be told from one that its code no
  longer has, so the earlier value returns, as it did in v0.5.0. That part is open: `TestARollbackOfAnEarlierLibraryKeepsASettingRemoved`.
