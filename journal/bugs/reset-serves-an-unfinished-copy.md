# reset-serves-an-unfinished-copy

**Found by** a model that read the code.

**Symptom.** A shard lost its disk in the middle of `shard add`, under transactions, and the operator ran `shard reset`. In one run, six counters of the new shard then had a least of 30 and
a most of 29, so they could be oversold. In another, four had holds that were still there 15 s later. Five more runs showed neither.

**Cause.** The reset gave the taker the slots that were being copied, with whatever rows had arrived. A copy reads each space at another time, and is whole only with the giver's log of changes.
So a counter's sums could disagree with its locks, and a record could name a lock that nothing would resolve. A reset after an interrupted restore of a file served a part of the file in the same way.

**Fix.** A reset first drops every unfinished copy. Those records read as absent, as the manual says of lost ones. Slots that had been granted keep their records.

**Tests.** `TestAResetServesNothingOfAnUnfinishedCopy` and `TestAResetServesNothingOfAnUnfinishedRestore`.
