# A rollback passed over changed methods if a build in between lacked the index

- **Found by:** a model trying to break [an earlier fix](rollback-passes-over-changed-methods.md).
- **How it showed:** After a rollback past a build that lacked the index and changed the methods, `List` gave 0 of 20 records, with no error.
- **Cause:** The catalog remembered that some build had declined to vouch for the methods. A build without the index says nothing, and left no mark.
- **Fix:** The catalog keeps the version since which every build has vouched. A rollback to an earlier build fills the index again.
- **Cost:** None. A rollback to a later build now keeps the index, which the old mark did not allow.
- **Test:** `TestARollbackKeepsOnlyAnIndexThatItsBuildHasKept`, which was seen to fail.
