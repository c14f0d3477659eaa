# stalled-disk-keeps-shard-leader

**Found by** a model testing the store. A leader whose disk stalled kept the lead, and no request succeeded.

**Cause.** Only the log's writes were timed, and a batch blocks on its reads before it writes.

**Fix.** Every read of a replica's files is counted at the file system. One that outlasts 500 ms makes the replica unfit, so it hands over if a fit follower can take over.

**Cost.** Two atomic additions for each read from the disk, and an election when a read takes half a second.

**Test.** `TestALeaderWhoseReadStallsGivesWay`.
