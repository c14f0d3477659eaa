# A rollback to a build of v0.5.0 mishandled a map's new entry

- **Found by:** a model trying to break the fixes.
- **How it showed:** The new entry served with an empty field, and `rollback` exited 0. If the release had added a field, the rollback was dropped.
- **Cause:** Such a binary does not say which settings are maps, so its new entries were not looked for. And an ambiguity that matters only for the serving
  binary also discarded the earlier one's answer.
- **Fix:** Either binary's word that a setting is a map is enough. If a serving binary of v0.5.0 rejects a part of a table within a setting, the rollback is
  refused. The earlier binary's answer always counts.
- **Cost:** More such rollbacks need `--with-settings`.
- **Test:** `TestARollbackInventsNoEntrysSetting` failed before the fix. `TestSettingsWithinATableAreAskedAboutToo` has a new row.
- **Superseded:** A rollback no longer merges two files, so it refuses wherever it would need values from both.
