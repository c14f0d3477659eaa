# unlogged-plan-starts-limited-copy

**Found by** a model reading `placer.step`. A plan that the log refused, as when the managers' disks are full, was given to the nodes all the same.
If it started the only replica of a module, the next leader would not know of that copy, and could start a second.

**Fix.** A refused plan is withheld if it starts a copy of a module with a replica limit. Other repairs go on, since no promise rests on where those run.
Nearly full disks [now take a plan](full-managers-strand-returning-node.md). The second copy was argued, and not shown on real processes.

**Test.** `TestAPlanThatTheLogRefusedStartsNoLimitedCopy`.
