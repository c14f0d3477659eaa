# rollback-to-shorter-expiry-blocks-deploys

**Found by** a model reading the code. After a rollback to a build with a shorter expiry, that build and every fix of it were refused, unless the operator agreed to delete records.

**Cause.** The check compared a build with the expiry in force, and not with what the serving version asks for.

**Fix.** A build that asks for the same as the serving version is admitted, and the longer expiry stays.

**Cost.** None.

**Test.** `TestABuildThatARollbackBroughtBackNeedsNoConsentToKeepItsRecords`.
