# aborted-key-reads-as-running

**Found by** a model testing the core. A keyed request was told `aborted` while its shard was down. Its retries were then told `running` for 5 s.

**Cause.** The gateway tried to store the abort for only a second, so the transaction stayed pending until it expired.

**Fix.** The abort goes on behind the answer, as the release of a key already did.

**Cost.** None. A retry that arrives before the abort's next try is still told `running`.

**Test.** `TestAnAbortIsStoredOnceTheStoreIsBack`.
