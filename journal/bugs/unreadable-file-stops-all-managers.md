# unreadable-file-stops-all-managers

**Found by** a model testing the managers. A manager with a bad sector won an election, could not load its state, and kept the lead, so every lease ended.

**Cause.** Loading was tried again for ever.

**Fix.** That of [unreadable-file-keeps-shard-leader](unreadable-file-keeps-shard-leader.md). My first fix stopped the replica, and this case still failed: the bad sector shows
just when the former leader is restarting, so the stop left no trusted majority. The replica now stays, admits the restarted one, and then hands over.

**Cost.** None beyond that fix.

**Test.** `TestALeaderWhoseReadFailsGivesWay`.
