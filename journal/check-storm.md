# A check of how a storm of dials is met

A model that wrote none of this code made this check, on five cores of a shared host. The review is model-labelled.

Clients sent 9,000 keyed increments a second to two one-core machines. They dialled whenever their pool was empty, and hung up after a second. Each step lasted 9 s, and about 4,000 of its counters were read back.
Other tests shared the cores in the first run, in which 20 to 80% of each step's requests were refused. On quiet cores that rate was no overload.

| The step | Normal again after |
| --- | --- |
| A build of v0.8.0, a deploy, a rollback, a new shard, a node's crash, a store replica's crash | 0.1 to 0.2 s |
| A restore of the store from a continuous backup, on quiet cores | 10 s, with the restore's own time |

No refused request had run, none ran twice, and every one that was done had counted. The counters of the restore's own step were not compared. Neither node logged anything about its lease.
Behind HAProxy, with two machines and one customer at four times the peak, others' bookings had a p99 of 35 ms, against 20 before.

The tests that were expected failures now assert their old limits. Two others became more lenient, which went to the author:

- A gateway whose connections open 30 ms late is now expected to ignore some.
- A flooded port must answer 100 connections in 10 s, where it had to answer 500, and has 3 s to open fully, where it had 2.

PostgreSQL, TLS, nodes of v0.8.0 and a network with delay were not tried. On loopback few handshakes are late, so we do not know that the port ever shut.
