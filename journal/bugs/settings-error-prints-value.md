# An error printed a setting's value

- **Found by:** a model, in an earlier round.
- **How it showed:** Errors about settings quoted a secret.
- **Fix:** Its case passes on the rebuilt code, in which errors name a setting and hide its value.
- **Test:** `TestBadFilesAreExplainedWithoutTheirSecrets` and `TestAProgramsErrorsLoseTheValuesOfItsSettings`.
