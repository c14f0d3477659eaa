# A lone reader does not wait for company

**Problem.** A caller that reads one record after another got 1,000 reads a second. Batches of reads are spaced 1 ms apart once a burst of eight is spent, so that they fill. But nobody else was reading, so the wait
gained nothing. It was also paid twice, in the store's batcher and again in the replica's quorum rounds.

| Option | Verdict |
| --- | --- |
| No pacing of reads | Each read under load would cost a quorum round of four packets |
| A larger burst | It only moves the point at which a loop slows down |
| Skip pacing after a wait that gathered nothing, and probe again later | Each probe is a slow read, so the p99 stays at 1 ms |
| **Stop spending once eight batches in a row have been lone** | Chosen. A batch is lone if it has one read and no other arrived while it ran. Any company starts the pacing again |

The replica uses the same rule, and a round that carries writes counts as company. So a busy shard's reads still ride on its writes.

`storeload`, with a shard of three and its clients on two cores, 4 s a run, old and new in turn, three times:

| workload | p50 ms, old | new | the servers' CPU for an operation, µs, old | new |
| --- | --- | --- | --- | --- |
| `lone` | 1.4, 1.4, 1.4 | 0.2, 0.2, 0.2 | 400, 360, 362 | 196, 163, 180 |
| `read` at 2,000 a second | 1.8, 1.8, 1.8 | 0.8, 0.8, 0.8 | 205, 180, 199 | 245, 226, 240 |
| `read` at 5,000 | 1.8, 1.8, 1.8 | 1.3, 1.4, 1.3 | 89, 81, 85 | 113, 100, 104 |
| `read` at 25,000 | 2.4, 2.5, 2.6 | 1.8, 1.7, 1.7 | 24, 25, 26 | 29, 29, 32 |
| `ledger` beside `read`, 5,000 each | 2.2, 2.2, 2.4 | 2.2, 2.2, 2.3 | 199, 192, 200 | 200, 199, 200 |

The lone reader went from 1,000 reads a second to between 6,300 and 7,700. **The cost** is a fifth more CPU on a shard that only reads, which is about a tenth of a core at any rate. We had expected none at 25,000 a second.
The replica sees the store's batch as one reader, so it no longer holds that a second time, and batches are smaller. A shard that also writes is unchanged.
