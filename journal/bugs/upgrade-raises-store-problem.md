# Upgrading the managers first raised a false problem

- **Found by:** a model checking the last release's promises.
- **How it showed:** `status` showed a PROBLEM with the store while its servers still ran the release before.
- **Cause:** The new managers asked those servers for an operation that they lacked.
- **Fix:** Servers of v0.5.0 have it, and those of v0.4.0 are now refused by name.
- **Cost:** None.
- **Test:** The upgrade scenarios in e2e/scenario/upgrade_test.go.
- **Notes:** The case passes when it starts from 24081e0. From its default, a65e469, it gives no verdict, since that upgrade is refused.
- **Checked by** a model that wrote none of the fix. The case is outdated, and passes from 24081e0. No test stayed with only the managers upgraded for long enough to
  survey the store, so `TestUpgradeOfTheManagersAloneRaisesNoProblem` now does.
