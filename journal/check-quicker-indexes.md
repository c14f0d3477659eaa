# A check of the quicker indexes and large messages

A model that wrote none of it tested these changes on real processes, at 9cf7eaf9: index entries that go with a commit, indexed writes in one step, pages that bring their records, the merged runs of rows, and
large bodies and results that are copied fewer times. The results are model-labelled. **It found no fault.**

## The program

Three machines served a table with two indexes. Requests made random `Put`s, `Update`s, `Insert`s and `Delete`s on 150 keys, with records on both sides of the 8 KiB limit. They did so outside a transaction, in `Atomically`
and on an atomic route, with and without a remote call between the writes. About 30 clients a second hung up after 4 ms. There were four checks:

- After each step, both indexes had to list exactly what a scan found.
- Some requests moved a record of their own through three groups, and listed its new and old group after each write.
- Five records counted their updates, which had to equal those acknowledged, but for the few in flight when the load was stopped.
- Random bodies of up to 4 MiB were echoed in pieces of random size, and values of up to 2 MiB went through a remote call. A fifth to a quarter of them were abandoned on the way.

## What was tried

| Event, under that load | Result |
| --- | --- |
| A deploy and a rollback | Right |
| Adding a shard, and work on two | Right |
| Killing each store server in turn and two processes, with one shard and with two | Right. Three or four requests failed each time |
| A backup to a file, emptying the store, and a restore | Right, once the indexes had been filled again |
| Expiry of indexed records that were written in one step | Their entries went with them |
| A cluster and a build of v0.8.0, upgraded one member at a time; then a new build, and the old one again | Right at each step. A new build is refused while a node is old |
| Adding a PostgreSQL shard, removing the embedded one, and a crash of the database | Right |

The tests that these commits changed are as strict as before. One now asks that sorted runs cover every version, where it counted them. No promise in the manual was weakened.

## What was not tried

A continuous backup's instant, an index that is being filled while it is written, copied tables with an index, HTTP/2 and TLS bodies, a partition, and real machines. The load was about 200 requests a second, so rare races may have been missed.
