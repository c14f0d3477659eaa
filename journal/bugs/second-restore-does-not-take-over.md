# second-restore-does-not-take-over

**Found by** a model trying to break the fixes to recovery. A second `restore store` failed where the manual says that it takes over, and the first opened the store.

**Cause.** Its first step had to name the shard's mark exactly, and each page that the first restore loaded changed that.

**Fix.** A first step needs only the same attempt, while that is still erasing or loading.

**Cost.** None.

**Test.** `TestARestoreTakesOverFromOneThatGoesOnLoading`.
