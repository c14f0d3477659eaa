# Settings taken as a pointer skipped `Validate`

- **Found by:** a model testing as a programmer.
- **How it showed:** A fee of -100 deployed, and the defaults were not applied.
- **Cause:** A pointer to a pointer has no methods.
- **Fix:** Such a program stops at start-up, and says what to change.
- **Cost:** It must be changed to take its settings by value.
- **Test:** `TestSettingsCannotBeTakenAsAPointer`.
