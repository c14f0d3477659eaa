# unreadable-file-keeps-shard-leader

**Found by** a model testing the store. A leader with a bad sector refused the records in that file for good, and `status` showed nothing.

**Cause.** A failed read only failed its batch.

**Fix.** A failed read makes the replica unfit until it is restarted, and `status` names it.

**Cost.** A passing read error needs a restart to clear.

**Test.** `TestALeaderWhoseReadFailsGivesWay`.
