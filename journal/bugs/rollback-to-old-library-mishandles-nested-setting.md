# A rollback to a build of v0.5.0 mishandled a setting within a table

- **Found by:** a model trying to break the fixes.
- **How it showed:** A release had dropped `auth.issuer`, and the rollback served with an empty one. If the release had added it, the rollback was dropped.
- **Cause:** The binary was asked only about the outermost settings.
- **Fix:** It is asked about every path. [A later fix](rollback-to-old-library-mishandles-new-map-entry.md) changed the next rule. If it rejects a part of a table that its own file lacks, nothing tells a removed entry from an unset struct, so it
  counts as not having answered.
- **Cost:** In that last case the rollback needs `--with-settings`.
- **Test:** `TestSettingsWithinATableAreAskedAboutToo` failed before the fix. The older test now expects the binary's own settings in the answer too.
- **Superseded:** A rollback no longer merges two files, so it refuses wherever it would need values from both.
