# A check of the pacing of a slow shard

A model that did not write it read the change, and tried it on real processes on five cores of a busy host. Three nodes took 60 atomic bookings a second, each of which wrote three rows.
A fifth of the clients hung up after 30 ms, and all retried with their keys. Every server of the first shard stood still for 400 ms in every 450.

Each run went through an urgent deploy, a rollback, the adding of a second shard, and the crash of a node and of a store server. Each booking's rows were then read back, and compared with its answer.

| Cluster | Bookings | Aborted | Attempts refused | p99 | Wrong or partial |
| --- | --- | --- | --- | --- | --- |
| The embedded store, three times | 2,646, 2,558, 2,621 | 0, 2, 3 | 229, 40, 163 | 1.5, 1.1, 1.3 s | 0 |
| Nodes and builds of v0.8.0, with new managers and store servers | 2,496 | 4 | 0 | 1.0 s | 0 |
| PostgreSQL | 2,497 | 0 | 515 | 3.6 s | 0 |

In the third run the store was then restored from a continuous backup while the shard stalled, and 299 later bookings were right. The restored rows were not read back, and the other clusters had no restore.
Priorities and a `CallerHeader` were only read.

## Finds

Both came from reading, and went to the author.

- With a `CallerHeader` two keys are paced in turn, so a request could be held for 1 s, where the manual said 0.5 s.
- The hold counts against the route's `Timeout`. With a short one, a request could get its turn with almost no time left, and end as `unknown` in place of `refused`.

The tests that the change touched follow new signatures, and are as strict as they were.
