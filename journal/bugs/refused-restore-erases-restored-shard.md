# refused-restore-erases-restored-shard

**Found by** a model trying to break the fixes to recovery. A finished restore was repeated, one shard took a write while another was being erased, and the restore could then never end.

**Cause.** The check for writes came once, and shards that served were erased one by one.

**Fix.** A shard that serves a restore is never erased. Repeating the same file changes nothing, and another file is refused.

**Cost.** After restoring the wrong file, every shard must be started empty again.

**Test.** `TestAFinishedRestoreIsNeverErased`.
