# later-bases-share-damaged-object

**Found by** a model testing what the manual admits.

**Symptom.** One byte changed in a file of a base. The next base shared the file, no problem was shown, and none of 4,010 records could be restored.

**Cause.** A base took any listed name for a sound file.

**Fix.** A base reads each file that it would share, and puts a damaged one again under a new name. The leader also reads its last base and the log since, now and then.
A restore goes back to an earlier base if the last is damaged, and pruning keeps that one.

**Cost.** A base reads all its files from the target, even those that it does not upload.

**Still so.** Bytes that rot are unknown until they are next read. For a large shard that can be as late as its next base.

**Test.** `TestABaseSharesOnlyObjectsThatAreSound`, `TestAnAuditFindsWhateverARestoreOfTheLastInstantWouldMiss`, `TestARestoreGoesBackToTheBaseBeforeADamagedOne`.
