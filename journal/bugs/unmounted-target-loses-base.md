# unmounted-target-loses-base

**Found by** a model testing backups.

**Symptom.** The target was unmounted between two files of a base. The rest landed under the mount point, `status` showed no problem, and none of 3,000 records could be restored.

**Cause.** Only the log checked the label, and a base counted once it had been written.

**Fix.** Every call opens the directory, checks the label through that handle, and works through the same handle. A base is read back before it is listed.
The leader then checks that the target keeps its last segment and base, and ships a new base if not.

**Cost.** Each base is read once more. A shard makes one more call each second, four every 5 s, and reads for 1% of the time.

**Test.** `TestNothingIsWrittenOrMissedUnderABareMountPoint`, `TestAShardMakesUpForWhatTheTargetLoses`.
