# restore-reorders-requests

**Found by** a model that read the code.

**Symptom.** A restore could keep a client's later request and lose its earlier one, if they wrote to two shards whose clocks differ, and the later read nothing of the earlier.

**Cause.** Each shard dated commits by its own servers' clocks.

**Fix.** While the store is backed up, each leader asks every shard's servers for the time each second, and dates its commits by the shard that is furthest ahead. Records still expire by the shard's own time.

**Cost.** One call a second from each leader to each store server.

**Second fix.** The order was still wrong for a second after a clock was set forward. Now a leader that sees the time leap commits nothing for 3 s, and none goes by answers
that are over 2.5 s old. That pause is its cost. `TestCommitsKeepTheirOrderWhenAShardsClocksAreSetForward` failed without it.

**Still open.** The order can be wrong while a leader cannot reach the fastest clock, if it has not heard that since it began, or since that was set.
Take two histories in which shard A is an hour ahead and B cannot reach it. In one, a client writes to A and then to B, through different nodes. In the other, it writes to B and then to A.
Both shards see the same messages at the same readings of their clocks, so they ship the same backup. To order them, a commit would have to wait for another shard, and one shard's loss would stop all.
The managers or the target could pass the time on, but a shard may be cut off from those too, and must still serve. That would narrow the case, and was not built.

**Test.** `TestShardsDateCommitsByTheClockThatIsFurthestAhead`. `TestShardsThatAreCutApartOrderTheirCommits` is an expected failure.

**A rule that was weighed, and not built.** A model that reviewed this argument noted that every write comes from a node with a lease. The lease could carry the managers'
time, and each write could carry that to its shard. On paper, that has three faults:

- A's clock may be the one that is ahead of the managers'. So no shard could date by its own clock, and the managers' would be the only one.
- When that clock is set forward, or a manager with a faster one takes the lead, some nodes have the old time for up to a lease. Every write in the fleet would wait those 12 s, where shards now wait 3.
- Nodes count on from their last grant, on clocks that may differ by a fifth. Two requests through two nodes can still get their instants in the wrong order, by up to 2 s.

**A fix left to try.** A shard that hears neither every other shard nor the managers could refuse writes, while the managers pass on and log each shard's time.
That would cost availability in a double cut. It has not been built.

The new tests passed 20 times under the race detector on busy cores.
