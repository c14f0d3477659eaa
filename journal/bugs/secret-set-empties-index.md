# `secret set` emptied an index without consent

- **Found by:** a tester, which is a model. After a rotation that said `done`, 605 of 635 reads of an index failed, and all still failed 30 s later.
- **Cause:** The restart was passed off as a rollback with `--allow-breaking`, so it began a new epoch for the index. The old version then stood by for five minutes, and the filling waited for it.
- **Fix:** [A restart has its build's standing](../restarts.md), and no standby. It keeps every epoch, except that of an index whose bytes may depend on the secret. That needs `--allow-breaking`, as at each deploy.
- **Test:** `TestASecretEmptiesNoIndexWithoutConsent`, `TestARestartUsesTheTablesAsTheServingVersionDoes` and `TestARestartFillsAnIndexAgainOnlyIfItsEntriesMayDependOnASecret`.
