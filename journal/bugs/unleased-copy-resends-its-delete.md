# A copy with no lease sent its Delete again

- **Found by:** a model testing leases and placement.
- **How it showed:** The machine of an only replica was cut off while its worker began a `Delete`. Its successor stored a record under that key. The machine returned, and the record was gone.
- **Cause:** The lease was checked once, before the first send. The store's client then retried for 10 s, for as long as the context lasted, and the context of `open` outlasts a lease.
- **Fix:** Each write of the program carries the term of the lease in which it began, and the client checks that against the clock before every send. That covers puts, counters, tasks that are sent, and the steps and commit of a transaction.
- **The same mistake elsewhere:** A connection that was given up was closed in the ordinary way, so the kernel went on sending its last write. It is now reset. And the worker of a limited module could write after that module had moved and closed, once its process had a lease again. It is now refused.
- **A second step:** A copy that was sent in time could still land late, after a pause of the process, the network or the server. In a process with an only replica, each copy now names the lease's end on the server's own
  clock, which the client read when it found that server. The server checks it as it applies the write (`TestAWriteThatLandsAfterItsExclusiveLeaseIsNotApplied`). Clocks may differ in rate, so a reading goes stale, and
  about every 40 s one write takes two more round trips. Other processes do not pay that, since no successor waits for their lease. A server of v0.7.0 does not check.
- **Cost:** A write that is in doubt when the lease ends is `unknown`, where a later try might have learned its verdict. Each write reads the clock once more.
- **Tests:** `TestAWriteIsNotSentOnceItsLeaseHasLapsed`, `TestEveryWriteBelongsToTheLeaseUnderWhichItBegan`, `TestAConnectionThatIsGivenUpWithCallsInDoubtIsReset` and `TestAnOnlyReplicaThatHasMovedWritesNoMore`.
