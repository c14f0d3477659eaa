# restore-reorders-requests

**Found by** a model that read the code.

**Symptom.** A restore could keep a client's later request and lose its earlier one, if they wrote to two shards whose clocks differ, and the later read nothing of the earlier.

**Cause.** Each shard dated commits by its own servers' clocks.

**Fix.** While the store is backed up, each leader asks every shard's servers for the time each second, and dates its commits by the shard that is furthest ahead. Records still expire by the shard's own time.

**Cost.** One call a second from each leader to each store server.

**Second fix.** The order was still wrong for a second after a clock was set forward. Now a leader that sees the time leap commits nothing for 3 s, and none goes by answers
that are over 2.5 s old. That pause is its cost. `TestCommitsKeepTheirOrderWhenAShardsClocksAreSetForward` failed without it.

**What the second fix left.** The order can be wrong while a leader cannot reach the fastest clock, if it has not heard that since it began, or since that was set.
Take two histories in which shard A is an hour ahead and B cannot reach it. In one, a client writes to A and then to B, through different nodes. In the other, it writes to B and then to A.
Both shards see the same messages at the same readings of their clocks, so they ship the same backup. To order them, a commit would have to wait for another shard, and one shard's loss would stop all.
The managers or the target could pass the time on, but a shard may be cut off from those too, and must still serve. That narrows the case, and is the third fix.

**Test.** `TestShardsDateCommitsByTheClockThatIsFurthestAhead`.

**A rule that was weighed, and not built.** A model that reviewed this argument noted that every write comes from a node with a lease. The lease could carry the managers'
time, and each write could carry that to its shard. On paper, that has three faults:

- A's clock may be the one that is ahead of the managers'. So no shard could date by its own clock, and the managers' would be the only one.
- When that clock is set forward, or a manager with a faster one takes the lead, some nodes have the old time for up to a lease. Every write in the fleet would wait those 12 s, where shards now wait 3.
- Nodes count on from their last grant, on clocks that may differ by a fifth. Two requests through two nodes can still get their instants in the wrong order, by up to 2 s.

**Every fix must hold up writes.** Let node 1 with shard A, and node 2 with shard B, be cut off from all else while their leases last. Each side commits one write, 5 s after the cut by its own clocks.
In one history side 1's clocks run 10% fast and side 2's 10% slow, so A's write is confirmed a second before B's is sent. In the other the rates are swapped, and so is the order.
Every process gets the same messages at the same readings of its clock, so the backups are the same, whatever a lease carries. One side must therefore wait, or the backup must give up the instants between the two writes.

**An attempt that failed.** A shard that is backed up refused clients' writes unless it had heard every shard's clocks within 3 s. It cannot tell a shard that is cut off from one that is down.
So with one of two shards stopped, a write to the other failed after 10 s (`TestWritesAfterAnOutageAreDatedAfterIt`). That turns any shard's outage into the whole store's, even with true clocks, and was undone.

**Third fix.** Each shard tells the managers its time, and they give every shard's with the backup's plan, once a second. The leading manager counts on for a shard that is down.
A leader goes by that for any shard whose servers it has not heard for 2.5 s. A delay only makes such a time too low, so it changes nothing where the clocks agree.
It costs about 10 bytes for each shard in each plan. `TestAShardThatIsCutOffFromAFasterClockHasItFromTheManagers` failed without it.

**What that left.** The order can be wrong if the managers are cut off from one of the two shards as well, or for some seconds after a clock is set during the cut. A relayed time is also late by two messages.
To refuse writes in the double cut was not built. It would stop a healthy shard with true clocks whenever another is down and the managers' path to it is broken, and would still leave the other cases.

The new tests passed 20 times under the race detector on busy cores.

**Last fix.** The backup [gives up the instants whose order it cannot show](../backup-order.md). The pause and the relay are gone, with their tests.
`TestShardsThatAreCutApartOrderTheirCommits`, `TestNoInstantIsOfferedAtWhichTheShardsOrderIsWrong` and `TestRandomFaultsOfClocksAndLinksReorderNoRestore` fail without the rule.
