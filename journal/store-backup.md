# A backup of one instant

## The problem

A backup read live pages, space after space, with the ledger last. So it held answers whose bookings were made after their table
had been read. Writers that each wrote a chain of keys showed it at a65e469 in every configuration, one shard included: 4 to 18
writes were in the backup without one that had ended before they began.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Read the ledger first | Bookings would then lack their keys and run twice, and two tables would still disagree |
| Choose a time, and snapshot each shard at it | Safety would depend on clocks |
| Carry a marker in every request and reply | Two requests are also ordered by what their callers do outside, which no marker follows |
| Keep old versions of rows in the shard while a backup runs | It would survive a failover, but needs a new row format, work in every write, and cleaning up after a dead client |
| **Pause all shards for a round trip, and pin an engine snapshot** | A backup fails if its server stops |

The pause is an ordinary batch that stays open. That gives the proof for free: if the batch commits, no other leader and no other
server of the same database wrote meanwhile, and what the snapshot shows is durable. The timer only bounds the pause. A move needs no
special step, since at any instant a slot has an owner or is still whole in the shard that it is leaving.

My first PostgreSQL snapshot began its transaction early, to keep the pause short. The checks that start every transaction are
queries, and the first query fixes the snapshot, so it was older than the pause. The chain test found one write out of order. Now
only the connection is taken early.

## Numbers

Three embedded shards of three servers in one test process, 500,000 records of 100 bytes, and 16 writers in a closed loop, on a 32-core
virtual machine with a load of 37. Each figure is the range of three runs of `Client.Backup` into `io.Discard`, with the helpers in
`internal/store/cluster_test.go`.

| | backup takes | write p99 ms | longest write ms |
| --- | --- | --- | --- |
| no backup, for 0.5 s | | 6 to 12 | 9 to 15 |
| a65e469 | 6.2 to 7.7 s | 7 to 13 | 17 to 35 |
| snapshots | 0.9 s | 11 to 14 | 16 to 26 |

It is faster because shards are read side by side, and a page needs neither a round trip nor a quorum.

## A write in doubt across a restore

A backup has a write but not the session that remembers its verdict. A client that had lost the reply sent the write again to the restored shard, and
was told that it had lost, so `Update` would have made its change twice. `resend_test.go` showed that in 0.3 s. Only the last option was built.

| option | why not |
| --- | --- |
| Put sessions in the backup | They belong to one shard, and a backup may be restored into any number of shards |
| Make a restore wait out the client's 10 s | A paused client outlasts any wait, and an empty shard's `Elsewhere` is a false verdict too |
| Have a restored shard answer unknown to every resend that it does not know | It would do so at each later failover as well |
| **The client gives up a write in doubt when the shard's identity changes** | A program built with v0.4.0 is not protected until it is rebuilt |

The identity is the replica group's number, or the database's id. Both were already stored, and are new whenever servers start empty.
