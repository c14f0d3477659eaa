# aborted-key-reads-as-running

**Found by** a model testing the core. A keyed request was told `aborted` while its shard was down. Its retries were then told `running` for 5 s.

**Cause.** The gateway tried to store the abort for only a second, so the transaction stayed pending until it expired.

**Fix.** The abort goes on behind the answer, as the release of a key already did.

A retry that came before the abort's next try was still told `running`, since a shard's clock stands still while it is down. So the client is now told only once the abort is stored, or
the transaction is 6 s old. Any gateway aborts a retried key's transaction that is over 5 s old by the wall clock.

**Cost.** While its shard is down, an aborted request is answered up to 5 s later. A retry of a running request costs one more read. A gateway whose clock is seconds fast may abort such a request,
and one whose clock is over a second slow may still say `running`.

**Test.** `TestAnAbortIsStoredOnceTheStoreIsBack`, and `TestNoGatewaySaysRunningOnceOneHasSaidAborted`, which was seen to fail and passed 20 runs with the race detector.

That fix left two holes, which [the rule that followed](conflict-reads-as-running-after-aborted.md) ends: a gateway with a slow clock, and a conflict at the commit.
