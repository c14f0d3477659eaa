# new-leader-makes-gap-in-backup

**Found by** a model testing the operator's tools.

**Symptom.** While the target was away, a replica rejoined with an empty disk and came to lead. The backup had a gap, though two replicas had kept the log.

**Cause.** A replica that begins from a copy has no earlier log, and the leader read only its own.

**Fix.** A leader that lacks some log asks the other replicas for it, and waits up to 10 s for one that is silent.

**Cost.** A new operation. The gap remains if every replica is replaced while the target is away, or those with the log run v0.7.0.

**Test.** `TestALeaderThatBeganFromACopyShipsTheLogOfTheOthers`.
