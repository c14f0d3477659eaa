# A rollback passed over changed methods if a build in between lacked the index

- **Found by:** a model trying to break [an earlier fix](rollback-passes-over-changed-methods.md).
- **How it showed:** After a rollback past a build that lacked the index and changed the methods, `List` gave 0 of 20 records, with no error.
- **Cause:** The catalog remembered that some build had declined to vouch for the methods. A build without the index says nothing, and left no mark.
- **Fix:** The program [numbers its methods](deploy-after-rollback-empties-index.md). Our first fix kept the version since which every build had vouched, and caused that bug.
- **Cost:** None.
- **Test:** `TestOnlyBuildsWithOneEditionOfTheMethodsShareAnIndex`.
