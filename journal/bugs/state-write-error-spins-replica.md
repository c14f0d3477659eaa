# state-write-error-spins-replica

**Found by** a model testing the store. A replica that could not create a file logged 13,000 lines a second, and looked well.

**Cause.** Pebble repeats a failed flush at once, and nothing listened for the error.

**Fix.** A background error stops the replica, unless it is a lack of space, descriptors or memory.

**Cost.** None.

**Test.** `TestAFailedFlushStopsTheReplica`.
