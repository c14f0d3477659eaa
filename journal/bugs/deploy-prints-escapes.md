# `deploy` printed terminal escapes

- **Found by:** a model checking the last release's promises.
- **How it showed:** Text from the program reached the operator's terminal with its escapes.
- **Cause:** It was printed as it came.
- **Fix:** An earlier commit makes it printable first.
- **Cost:** None.
- **Test:** `TestNothingShowsASettingOrPassesOnAnEscape` in e2e.
