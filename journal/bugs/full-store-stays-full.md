# full-store-stays-full

**Found by** a model testing the store. A store that its own answers had filled refused writes for good, although they had all expired.

**Cause.** Deletions reach the disk, and are compacted, only when more is written.

**Fix.** A nearly full replica stores and flushes what it holds every 2 s, and compacts the tables that deletions overlap, one at a time, until it has room. One compaction of everything would need room for a second copy.

**Cost.** Disk and CPU while the disk is nearly full. The case served again after 18 s.

**Test.** `TestANearlyFullDiskGetsBackWhatIsDeleted`.
