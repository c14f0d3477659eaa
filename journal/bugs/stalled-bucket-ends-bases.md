# stalled-bucket-ends-bases

**Found by** a model testing recoveries and upgrades.

**Symptom.** A bucket stalled in the body of one listing. The shard shipped no more bases and pruned nothing, and no problem was shown.

**Cause.** Only uploads and the label had a deadline, and a directory ignored even those.

**Fix.** Every call goes through one function, which gives it up after 20 s without progress. A read that stalls or breaks off is tried five times, so one cut connection no longer fails `backup verify`.

**Cost.** Each call has a goroutine. A dead mount can hold 256 of them for each lead.

**Test.** `TestNoCallToATargetHangs`, `TestAnAnswerThatBreaksOffIsAskedForAgain`.
