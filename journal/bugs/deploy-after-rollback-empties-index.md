# A deploy after a rollback listed nothing from its index

- **Found by:** a model trying to break [the fix before](readded-index-passes-over-changed-methods.md), which caused it.
- **How it showed:** The build that changed a type's methods was rolled back, and the next one was deployed. `List` gave 0 of 20 records, with no error.
- **Cause:** `state.StableMethods` vouched for "the last build", and its author cannot know which that will be. A build that is dropped or skipped would have done the same.
- **Fix:** The option takes an edition, which is part of the index's name. The catalog's rules for rollbacks are deleted.
- **Cost:** None, since no release has had the option. The earlier scripts must pass an edition.
- **Test:** `TestOnlyBuildsWithOneEditionOfTheMethodsShareAnIndex`. It replaces two tests of the deleted rules, and was seen to fail with the edition left out of the name.
