# A sweep erased what a rolled-back revert had written

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model reading the catalog's code.
- **How it showed:** A field was removed, a plain revert wrote it again, and the revert was rolled back. After the window, the policy let the sweep
  drop the revert's form.
- **Cause:** The catalog told a rollback from the order of conversions, and a plain revert has none.
- **Fix:** A cut to an earlier build tells the catalog that it is a rollback. Deploying the removal again as a new build still sweeps.
- **Cost:** None.
- **Test:** `TestOnlyARollbackKeepsWhatARevertWrote`.
- **Notes:** Managers that are restored from a backup know nothing of later versions either, so they keep every older form too:
  `TestRestoredManagersDropNoOlderForm`.
