# A check of writes that go with the commit

A model that had not written them read the deferred writes and the staged commit, and tried them on real processes. It looked for a lost or half-applied
transaction, and for a wrong outcome. It found none. [patches/check-deferred-writes.patch](patches/check-deferred-writes.patch) has the program and its tests.

The program runs whatever operations a request lists, across three processes: `Put` of new and of existing records, `Delete`, `Update`, `Get`, `Give`, `Take`,
`TakeOrAbort`, tasks, `Flush`, nested bodies and two hops of calls. Twelve clients each keep an exact model of their own keys, and share two hot counters. Nine use a keyed
`Atomic` route, and three `state.Atomically`. Each read, each outcome, a tenth of the replays and every key at the end are compared with the model. An abort
that is not retryable must be a take that really fell short.

| Run | Transactions | Result |
| --- | --- | --- |
| Three shards, no fault | 18,854 | No error, and no retryable abort |
| Whole shards paused for 60 ms to 6.5 s; store servers, nodes and processes killed; nodes paused | 46,464 | No error. 85 had lost or unknown answers at first |
| A shard added and another removed, a rollout with copies of requests, and a rollback | 44,521 | No error, and no retryable abort |
| Two PostgreSQL shards, whose store servers were killed and paused | 11,960 | No error |
| Three restores to an instant and one from a file, all taken while 16 clients wrote five keys at once on three shards | | Each transaction was whole or absent, and none that had been confirmed was lost |

To see that the check can fail, a shard was made to say that every staged write had landed. The first transactions then committed takes that were short.

Not tried: members of v0.8.0, a full disk, a failover of PostgreSQL itself, and calls that run side by side in one transaction.
