# Fixed: copies ran in a module that the new version no longer declares Contained

- **Found by:** a tester, which is a model. The deploy that took a false declaration back charged 38 cards again.
- **Cause:** A process knew only its own build's declarations, and the old version runs first.
- **Fix:** The manager names the modules that only one version declares, and each call of a copy carries those names. See [the design](../true-trials.md).
- **Tests:** `TestACopyStopsAtAModuleThatTheOtherVersionBars`, `TestTheOrdersSayWhatOnlyOneVersionDeclares`.
