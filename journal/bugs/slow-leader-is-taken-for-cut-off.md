# slow-leader-is-taken-for-cut-off

**Found by** filling 21 shards on real machines, with 2,048 writes under way at each of 63 clients. Ten seconds after a hand-over, a write ended with "gave up after 10s (outcome unknown: call LEADER: connection lost: use of closed network connection)".

**Cause.** A client that has had no reply for about 0.4 s asks the followers to forward its calls. A leader with a long queue of writes still reads quickly, so they agreed. The client closed its connection, and sent its writes again.
It then looked for a direct path, found one, and did the same. The shard drops the writes of a closed connection, so each change put them at the back of the queue.
A test with a queue of 5 s gave the same error. We have no trace from the real run.

The fault was old, but had probably just become likelier: a follower gives its leader 0.5 s to answer, and [that answer](slow-shard-stops-and-loads-the-others.md) now takes one quorum round in place of two.

**Fix.** A client takes no path through a follower while its leader answers pings.

**Test.** `TestAClientIsForwardedOnlyIfItsLeaderAnswersNoPing`, which also checks that a client that is cut off is forwarded within half a second.
