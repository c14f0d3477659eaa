# stalls-have-commits-repaired

**Found by** `TestAShardThatStallsGetsNoMoreCalls`, which first allowed no repaired commit, and failed in two runs of ten.

**Cause.** The follower that relays a batch's receipts can stall after it has acknowledged that batch. The gateway's probe then commits through the other follower, and the gateway took its receipt for lost.
A trace of the test showed four repairs. In each the probe took 12 to 28 ms, the gateway gave up after 124 to 158 ms, and the receipt came 17 to 89 ms later.
A repair is one read if the commit has been decided by then, and otherwise also a look for each write and a decision. In stalls of 120 ms one took 1.4 s. No answer changed.

**Fix.** The leader keeps the receipts of its last 16,384 posted writes. A client asks it for the receipt before it gives that up, and the leader first ends the writes that it has.
A client that gets a receipt so posts no more until every server has answered it, as after any missed receipt. Without that, a follower that was cut off would delay every keyed request, since the gateway would see no failure.

| Option | Why not |
| --- | --- |
| Wait longer, or until each follower has answered | A client cannot tell a stalled follower from a dead one, so a follower's death would delay requests by 0.5 s |
| The leader sends every receipt again, in packets that go anyway | Every posted write would pay, at the leader and at its client |
| **The leader repeats a receipt when asked (kept)** | |

**Cost.** A shard's server keeps 1 MiB more, and copies 64 bytes for each posted write. A posted write that really was lost is given up one commit later. An older server refuses the question, and the commit is then repaired as before.

**Tests.** `TestAShardThatStallsHasNoCommitRepaired` keeps the followers' receipts away. It had 102 repairs without the fix, and has none. `TestAShardThatStallsGetsNoMoreCalls` allows none again.
