# A rollback to a build of v0.5.0 mishandled the keys of a module that takes a map

- **Found by:** a model testing rollbacks, as a lead. Another tried 576 pairs of files on real binaries of v0.5.0.
- **How it showed:** A new key with a dot, such as `x.com`, was dropped, and a removed one came back. The entry `x` lost its fields beside `x.com`. An entry took a
  field from one whose key differed in case. Between two builds of v0.5.0, a removed entry came back with a field that the later build had lost.
- **Cause:** Such a binary does not say that a module takes a map, so its keys were treated as fields: split at their dots, and matched in any case.
- **Fix:** A key with a dot stays one name. Keys match exactly if either binary lists a map, and a change of case alone counts as a change if neither can.
  A serving binary is also shown a name that no field has. If it takes that, the module takes a map, and a rollback that could not be merged is refused.
- **Cost:** A few more such rollbacks need `--with-settings`.
- **Test:** New rows of `TestARollbackCarriesTheSettingsThatItsBinaryKnows` and `TestSettingsWithinATableAreAskedAboutToo`,
  `TestARollbackTakesNoEntrysSettingFromAKeyInAnotherCase` and `TestAServingBinaryMustKnowTheEntriesOfAModuleThatTakesAMap`.
- **Superseded:** A rollback no longer merges two files, so it refuses wherever it would need values from both.
