# restore-has-later-writes

**Found by** a model testing backups.

**Symptom.** A shard was down for 30 s. A restore to 5 s into the outage had 129 records that were sent 25 s later.

**Cause.** A new leader committed before it had asked for the time, at the last instant plus 1 µs. Each reading was also behind by the time that its answer took.

**Fix.** A shard that is backed up waits for the time if its last reading is stale, or its host's clock was set. An answer only bounds a clock between the call's start and end, so clocks that agree are left as they are.

**Cost.** The first commit of a lead waits for one round trip, or 250 ms if another shard's servers hang. A shard of fewer than three servers borrows others' clocks. If those hang, it waits 3 s and then uses its own.

**Test.** `TestNoCommitIsDatedBeforeItsRequest`, `TestWritesAfterAnOutageAreDatedAfterIt`.
