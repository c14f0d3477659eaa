# restore-reorders-writes-across-a-call

**Found by** a model that read the code. It was never released.

**Symptom.** A handler called a method in another process, which wrote a debit, and then itself wrote a payment. Neither was in a transaction. The servers of one of two shards
had clocks that were 20 ms ahead. At 9 of 40 instants of the continuous backup, some payment had no debit. That cannot happen with both modules in one process.

**Cause.** Only a transaction's calls carried the store's instant. So the caller's write could get an earlier instant than the write or read that the method had made before it.

**Fix.** Every remote call and its reply carry the instant. That costs about 8 bytes each way, and no allocation. None of 40 instants was wrong afterwards.

**Wrong guess.** A first run, with one server in each shard, showed nothing. A shard of fewer than three borrows the others' clocks, so the fast one was outvoted.

**Still so.** Nothing orders two requests of one client, unless the second reads what the first wrote. The manual promises no more.

**Test.** `TestTheInstantFollowsACallOutsideATransaction`.
