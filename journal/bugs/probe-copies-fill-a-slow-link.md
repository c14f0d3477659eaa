# probe-copies-fill-a-slow-link

**Found by** a model looking for tests that fail under load. In `TestACommandThatTakesSecondsToCrossItsLinksCommits` a new leader did not commit its first entry
before the test gave up, though both followers held the large entry before it.

**Cause.** While Raft looks for the end of a follower's log, it sends the next entries again at each answer to a heartbeat. Heartbeats queue behind a large append, and
the follower answers them all before that append is on its disk. So dozens of copies went onto the link, ahead of everything else. It follows an election or a restart.

**Fix.** A probe with over 16 KiB of entries is sent empty. Once it is acknowledged, Raft sends the entries once. An empty append is nothing new to an older member.
With links of 800 KB/s and the race detector, a restarted follower that lacked one entry of 2 MiB was trusted after 5 s in three runs of three. Before, it was still not trusted after 30 s in any of three.

**Cost.** One more round trip for a follower that is over 16 KiB behind after an election, a restart or a lost append.

**Test.** `TestALargeEntryIsNotSentAgainForEachHeartbeat`, in which the entry was sent 21 times.
