# long-backlog-is-taken-for-leak

**Found by** a model that read the manual's caveats. In a test of the meter, 2,000 calls that waited for a minute counted as their module's growth.
A process that is over its limit for that reason is replaced. It was not reproduced on real processes.

**Cause.** Only the count of goroutines showed a backlog, and a leak can raise that too. So a backlog was believed for 30 s, and then not at all.

**Fix.** After those 30 s, a backlog goes on explaining what each call held then, up to 4 MiB, for each call that is still within its timeout.
Memory that grows faster than the calls do, and calls that have leaked, count as before.

**What remains.** A count of goroutines becomes usual by doubling every 44 s, and its memory then counts. That is meant: streams that stay open need room.

**Cost.** What leaks in the first 30 s of a backlog of over 64 calls is not seen until the backlog ends or becomes usual.

**Test.** `TestCallsThatMayStillFinishAreNotALeak`.
