# stalls-have-commits-repaired

**Found by** `TestAShardThatStallsGetsNoMoreCalls`, which first allowed no repaired commit, and failed in two runs of ten.

**Cause.** The follower that relays a batch's receipts can stall after it has acknowledged that batch. The gateway's probe then commits through the other follower, and the gateway takes its receipt for lost.
A trace of the test showed four repairs. In each the probe took 12 to 28 ms, the gateway gave up after 124 to 158 ms, and the receipt came 17 to 89 ms later.
None of those gateways had yet seen a delay over 30 ms. One that has waits for twice its longest, so only the first stalls cause this.

**Not fixed.** A gateway cannot tell such a follower from a dead one, so a longer wait would delay every request after a follower's death. The leader could send each receipt again, which costs the packets that relaying spares it.
A repair is one read if the commit has been decided by then, and otherwise also a look for each write and a decision. No answer changes.

**Expected failure.** `TestAShardThatStallsHasNoCommitRepaired`, with `-seeds 500`. `.ci/faults` runs it.
