# coldback

**Found by** a model checking v0.5.0 from outside. Without a standby, a rollback waited for the older version's longest request.

**Cause.** Only two versions could run at once.

**Fix.** A rollback overtakes a drain, where machines have the memory. The probe passes.

**Cost.** Up to four versions run at once.

**Test.** `TestARollbackAndItsFixWaitForNoOlderRequest`.
