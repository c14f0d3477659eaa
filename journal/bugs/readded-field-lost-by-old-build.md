# A build of v0.4.0 erased a field that was added again

- **Found by:** a model checking the last release's promises.
- **How it showed:** A request of a serving build with v0.4.0's library dropped the form that the new version had written.
- **Cause:** That library ignores the stamp on a record.
- **Fix:** An earlier commit refuses such a deploy, and refuses to deploy a build of that library at all.
- **Cost:** The program must first be deployed again with the present library.
- **Test:** `TestUpgradeRestoresEarlierBackups` in e2e/scenario, given a checkout of v0.4.0.
- **Notes:** The case gives no verdict any more, because its first step deploys a build of v0.4.0.
- **Checked by** a model that wrote none of the fix. The case is outdated, and passes from 24081e0. The test is as strict, but it is `TestUpgradeOpensEarlierDisks` that
  requires nodes, `deploy` and `rollback` to refuse such a build by name, so that it can have no request left to run.
