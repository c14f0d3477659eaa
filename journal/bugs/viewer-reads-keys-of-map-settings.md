# A viewer could read the keys of a module's map of settings

- **Found by:** a model testing the unreleased changes.
- **How it showed:** `history` showed `adds api.sk_live_...`.
- **Cause:** Each key of a module's table was taken for a setting's name.
- **Fix:** A module whose settings are a map is named as `api.*`.
- **Cost:** None. A build with the library of v0.5.0 does not say which modules those are.
- **Test:** `TestAChangeOfSettingsNamesNoKeyOfAMap`.
