# Each pair of ordinary events

**The question.** The fault tests strike with one fault at a time, or with the combinations that somebody thought of. Three outages that needed an operator were each
two ordinary events, such as a zone's loss and one crash. So the check now takes every ordered pair.

**The method.** `TestServiceReturnsAfterEachPairOfOrdinaryEvents` has 15 events: a zone killed or cut off, a power cut, a node that never returns, a deploy, and a crash or clean restart of the leading
manager, a follower, a shard's leader, its follower or a node. Each of the 225 pairs gets a new cluster of three zones, three managers, one shard and six nodes, with the default lease and no spares.
The second event comes 3 s after the first. Each gateway gets five keyed additions a second. Every request that is sent from 20 to 23 s after the second event must be done, and the counters must agree with the answers.

It watches for the whole time, since a fleet whose managers have no majority serves normally until its leases end. A check that stopped at the first success would pass that.

Eight pairs may need an operator: two lost zones, or a lost zone and a power cut. There `status` must give the whole command, or say that the members cannot reach one another.

| Build | Result |
| --- | --- |
| With the shard's wait limited to a lease, before [the mark in memory](crash-marks.md) | Of 45 pairs that begin with a lost zone or a power cut, 8 failed: each crash of a manager or store server with a zone down. |
| With the mark | All 225 passed, on a busy host. The longest outage was 13.7 s, among the pairs that need no operator. |

**What it found besides.** `status` only pointed to `placewell recover --help`. It now names the members and gives the command.

**What it leaves out.** Other gaps than 3 s, more than one shard, PostgreSQL, and a load that matters. The hosts share a kernel, so a power cut kills the processes and removes the marks, and loses no unsynced page.
