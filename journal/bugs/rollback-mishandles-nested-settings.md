# A rollback carried a nested struct as one value

- **Found by:** a model testing the unreleased changes.
- **How it showed:** A nested setting that only the earlier build knew became zero, and one that only the bad build knew got the rollback dropped.
- **Cause:** Settings were listed and carried one level deep.
- **Fix:** They are listed and carried through structs, lists and maps.
- **Cost:** None.
- **Test:** `TestARollbackCarriesTheSettingsThatItsBinaryKnows` and `TestNamesReachIntoNestedSettings`.
- **Notes:** A setting whose type changed is still carried as it is. The rollback is then dropped, and offers `--with-settings`.
