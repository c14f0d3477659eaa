# untested-although-every-request-failed

**Found by** a model testing the operator's tools. Both of a build's two requests failed, and `deploy` exited 0.

**Cause.** `untested` did not look at failures that were too few to prove anything.

**Fix.** Any lost request makes such a version `doubtful`.

**Cost.** Status 3 on a quiet cluster where one request failed for another reason.

**Test.** `TestAFewRequestsThatAllFailAreNotUntested`.
