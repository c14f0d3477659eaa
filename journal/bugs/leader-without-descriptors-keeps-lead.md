# leader-without-descriptors-keeps-lead

**Found by** a model testing the managers. A leader that could accept no connection kept the lead, and no command worked.

**Cause.** Its links to the followers were open already, so nothing noticed.

**Fix.** The replica's [probe](stalled-manager-disk-hangs-deploy.md) opens a file, and its failure makes the replica unfit. The new test then showed that a replica without a descriptor
for its next log file stopped, which could strike all at once. It now waits for one.

**Cost.** None.

**Test.** `TestALeaderWithoutDescriptorsGivesWay`.
