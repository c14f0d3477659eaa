# Running the store: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## How slots move

One change runs at a time. It goes on after any crash, or if you interrupt the command, and the command is safe to repeat. It cannot be cancelled,
but you can reverse it once it has ended.

A shard copies up to 4,096 slots at a time while it still serves them, and then sends what has changed meanwhile. Operations on those slots wait only
for the last changes, which takes a few commits whatever the slots' size. The old shard then drops their rows by range.

| Situation | What happens |
| --- | --- |
| Several shards give to one | It takes at most 96 MiB/s from all of them together. |
| The new shard is down, or its disk is nearly full | The move pauses, and the old shard goes on serving. Only slots in their last step wait for a shard that is down. |
| The slots are written faster than their changes can be sent | The move waits for a quieter moment. |
| A generation begins | The slots that have yet to move serve again as soon as their new shard has said that it does not have them. The current copy starts again. |

## What maintenance costs

Moves, sweeps and expiry give way to requests. Each shard learns the usual p99 of its commits, and slows that work down
while the p99 is over 1.4 times as long. The work keeps at least an eighth of its top speed, so a shard with no CPU to spare still feels it.
Expiry runs at its top speed for records that have outlived their table's expiry by a tenth.

These are two runs at commit `d82a4943`, on a virtual host with 32 AMD EPYC cores and one disk. The shard has 5 million records of 100 bytes, and takes
10,000 writes and 10,000 random reads a second. Each shard's three replicas share 10 cores, and the load and the restore have 12 more. The goal for each p99 is 1.5 times the usual one.

    taskset -c 20-31 bench/bigstore/run 5000000 -size 100 -replicas 3 -rate 10000 -cpus 0-9/10-19 -upkeep sweep,catch-up,add,remove,backup

| Work | Speed | Goal | A write's p99 just before, ms | During |
| --- | --- | --- | --- | --- |
| A sweep | 34,000 and 32,000 records/s | 30,000 | 4.2 and 4.1 | 7.0 and 5.2 |
| An empty replica's catch-up | 3.0 and 3.3 s | | 3.7 and 4.0 | 5.7 and 6.7 |
| `shard add` | 14 and 18 MiB/s | 50 | 3.8 and 3.7 | 5.1 and 6.2 |
| `shard remove` | 13 and 16 MiB/s | 50 | 5.6 and 4.3 | 6.0 and 5.7 |
| A continuous backup's first base | 60 MiB/s in both | | 3.9 and 5.0 | 4.1 and 4.4 |
| A restore from it | 446,000 and 442,000 records/s | 500,000 | | |

## As a shard grows

A catch-up, a move, a backup and a restore take no longer for each record in a larger shard. An insert costs more, and so do a read and a sweep once the records no longer fit in memory.
Each column is one run of the same command with `-size 16`. *Evicted* begins the upkeep with `evict`, which drops the files from the page cache twice a second, and leaves a server its own cache of 256 MiB.
In the other two runs the hypervisor withheld much of the CPU, so their times are long. No write failed in any.

| | 5 million records | 50 million | 5 million, evicted | 50 million, evicted |
| --- | --- | --- | --- | --- |
| Disk for one copy, MiB | 421 | 2,902 | 383 | 2,894 |
| All replicas' CPU for one of the last 5 million inserts, before any eviction, µs | 28 | 58 | 22 | 38 |
| A sweep, records/s | 16,000 | 18,000 | 26,000 | 7,000 |
| An empty replica's catch-up, s | 3.6 | 14 | 3.3 | 9.4 |
| A write's p99 before and during that, ms | 14, 14 | 7.0, 15 | 4.9, 13 | 4.8, 18 |
| `shard add`, records/s | 172,000 | 226,000 | | |
| `shard remove`, evicted, records/s | 277,000 | 258,000 | | |
| The longest write in either move, ms | 61 | 126 | | |
| A backup's first base, s | | | 6.9 | 37 |
| A restore, s | | | 7.8 | 27 |
| The largest server's memory after the fill, and the most that was seen, MiB | 454, 756 | 757, 1,293 | 502, 534 | 705, 743 |

The 1,293 MiB came at the end of `shard remove`, and are more than the 934 that the sizing allows. Those servers let garbage double their heap.
A server now limits it, which took a smaller removal from 838 to 523 MiB. This size has not been run again.

## Over many rollouts

    go -C bench run ./soak -for 1h

The soak rolls out a new binary again and again, under keyed transactions whose keys and records expire. It fails if any request fails, or if memory, disk, open files or p99 are over a
tenth higher in the last third of the run than in the middle third. Through 93 rollouts in 31 minutes, none of 286,000 requests failed, and the memory, disk and open files of every
role stayed within 3%. The p99 rose from 31 to 44 ms, on two cores that other work shared, so it has not been shown to stay flat.

## A year of Larkspur

Only the first row was measured, with `go run ./internal/store/storeload -fill 5000000 -size 100`. The rest is
arithmetic. It assumes 40,000 bookings a second at peak, a mean of a third of that, and two records of 100 bytes for each. No shard near these sizes has been run.

| | Kept for a year | Kept for twelve weeks |
| --- | --- | --- |
| Disk for a record, in each copy (measured) | 165 bytes | 165 bytes |
| Records | 840 billion | 190 billion |
| Disk for one copy of them | 139 TB | 32 TB |
| Shards, at 2 TB of records each | 70 | 16, or as many as the writes need |
| Filling one more shard at 15 MiB/s | 35 hours | 35 hours |
| A sweep of every record, at the shards' limit | 3.5 days | 3.5 days |
| The same at 7,000 records/s a shard, as with evicted files | 20 days | 20 days |

Such a shard has 12 billion keys, so it runs without the filter unless its cache has 48 GiB. Give it a disk of three times its records.

## Leaders

Each embedded shard has one leader, and `placewell status` shows which. The leading manager measures every store server each second, and moves a
lead to another of the shard's replicas when that replica's host has clearly more CPU to spare. Servers count as one host if their addresses
differ only in the port. There is nothing to configure.

| Situation | What happens |
| --- | --- |
| Several leaders share a host, while others have none | They spread within about 20 s, even with no traffic. A host with more cores gets more of them. |
| A leader's host has no CPU to spare, or a hypervisor or CPU quota keeps the leader from running | The lead leaves after about 5 s. |
| A server takes over 20 ms longer than another to hear from a majority of its shard | Each further 20 ms count as a full host, so the lead leaves a slow link after about 5 s. `status` shows the notice `store_link_slow`. |
| Most leaders' hosts are busier than their followers' | Up to 40% of a host, beyond the leader's own CPU, is taken for network work that would follow the lead. It moves nothing. A store with one shard has no other leader to compare with, so its lead may try the other hosts. |
| A host has lost a lead through load or a fault | It is avoided for a minute. If that recurs, it is avoided for 4, 16 and then 60 minutes. Within an hour of the loss, a lead returns to it only if that lowers the load by over 35%. |
| A leader's host has been about 75% busy for 15 s, and no move would help | `status` shows the notice `store_needs_hosts`. |

A move holds the shard's operations back for a few round trips, and fails none. If the store needs more hosts, add a shard on new ones.
Where shards share hosts, you can instead move some replicas to new ones with `placewell replace`.

## Use PostgreSQL

Give each shard its own database or schema. The servers create the tables `placewell_rows`, `placewell_shard` and `placewell_owner`. The rows are
in Placewell's own encoding, so you cannot usefully query them with SQL. A second server adds availability and not speed, because a lock in the
database lets only one server write at a time.

**Ownership.** A database belongs to the first cluster that uses it, and the servers of any other cluster refuse it. To give a database, or a copy
of one, to a cluster with other credentials, run the `UPDATE placewell_owner` statement that the refusal prints.

**Durability.** Set `synchronous_standby_names`, and run `GRANT pg_read_all_stats TO` the shard's role. A server acknowledges a write only once
`pg_stat_replication` shows that the synchronous standbys have it. A logical subscriber or `pg_receivewal` does not count as one. After a standby has
connected, the first write also waits until it has been replayed there. Without the
grant, without a connected synchronous standby, or with `fsync` off, the servers refuse all work, and `status` says why. They set
`synchronous_commit` themselves. If the database is never failed over, give every server `--postgres-no-failover` to run without a standby or
the grant.

**Names.** Give each PostgreSQL server a `cluster_name` of its own, standbys of standbys included. A base backup copies that setting, so change it in each copy.

    # on the primary                                 # on its standbys
    cluster_name = 'a'                               cluster_name = 'b'    # and 'c'
    synchronous_standby_names = 'FIRST 1 (b, c)'

The shard's rows record which standbys are synchronous, and a promoted standby finds its own name there. An `application_name` in `primary_conninfo` takes the
place of the `cluster_name` only if you grant the shard's role `pg_read_all_settings`. Without that grant, the servers cannot see that two `cluster_name`s are the same. When a spare takes the place of a synchronous standby,
the shard pauses until the managers have logged that.

| Standbys that `synchronous_standby_names` allows | Result |
| --- | --- |
| Each has its own name, and the setting is a list, `*` or `FIRST`. | A synchronous one can take over by itself. |
| `ANY k`, with more than k of them connected | Refused, since none is sure to have every write. |
| There is a spare, and a synchronous one has no name, or shares it with another server. | Refused. |
| There is no spare, and a synchronous one has no name of its own. | The shard serves, with the notice `standby_has_no_name`. That standby is not recorded, since it cannot be told from a standby of its own. |

**Failover.** List the primary and the standbys in the connection string. Stop the old primary, and promote a synchronous standby with `pg_promote` or `pg_ctl promote`. The shard serves only while
the primary has a synchronous standby, so keep a second one ready. If the old primary starts
again, the servers pass over it as long as no standby follows it. After a restart, a standby takes up to `wal_retrieve_retry_interval` to
reconnect.

A standby that was not recorded takes over only if every server of the shard has run on, and finds its last commit there. Otherwise the shard
waits for your word, or stops if the standby is known to lack a write.

**Poolers.** Session and transaction modes work, as tested with PgBouncer 1.18, and statement mode is refused. Allow 8 connections for each
server. Choose the schema with `ALTER ROLE … SET search_path`, and not in the connection string.

## When a shard goes back in time

Old disks, such as restored snapshots, look just like present ones. So the leading manager asks every store server for its last commit four times a second, logs each
shard's progress every second, and reminds the servers of it. While it cannot reach a shard, it asks the machines instead. The servers of three other shards keep it in memory too, in case the managers go back as well.
Gateways and processes know of the latest commits before the managers do, since each answer names the commit that it came from. One that loses its
connection to a shard looks for it at once, even if it is idle, and shows that commit to each server.

A shard whose rows lack any of those commits stops, on either engine, and `status` shows a `PROBLEM`.
If you have the later disks, stop all of the shard's servers before you put any back, and nothing is lost. On PostgreSQL, build the standbys again from them. To go on without the later writes, run `placewell shard resume --accept-data-loss`.

A server that has started serves only once it has had a reminder, from the leading manager or through another of its shard's servers. One that has not read the rows for 2 s,
such as a new leader, needs a reminder that is no older than that. So in both cases, the shard waits until the managers have a leader.
The server also gives the clients 2 s from its start, unless it finds that another replica is serving.

## Restore a database

Only a backup of the whole store keeps the shards in step. You may also restore one shard's database with PostgreSQL's own
tools, provided that the copy is from after the last `shard add`, `remove` or `move`:

1. Load the rows with SQL, such as that of `pg_dump`. Load them into the running database, or into a new cluster at which you then point every server of the shard. If you point them by DNS or a balancer, stop the original, or open connections go on writing to it until step 2.
2. Run `placewell shard resume --accept-data-loss`, which begins a new generation.

To go on from older files, such as a base backup or a standby that lagged, start them and dump the database into a new cluster from `initdb`, with new standbys. A standby
of the old cluster may hold a log that those files lack, and could follow them with the wrong rows. So `shard resume`, `shard reset` and `restore store` refuse the old cluster
if it has lost commits, or has started again since the shard last served. With `--postgres-no-failover` there is no such rule.

Between the two steps the shard is stopped, so the load may take any number of statements. It stops on any of this proof:

| Proof | Noticed |
| --- | --- |
| Anyone but a store server has changed `placewell_rows`, in whole or in part. | Before the next read or write |
| The database lacks a commit that one of the shard's servers made. | Before the next read or write, if that server answers within 2 s, and otherwise when it returns |
| The database lacks a commit that the managers or a machine have seen. | Before the next read or write |

A restart or failover that loses nothing never stops the shard, even if servers die with the database. While one of them is silent, the shard
waits about 4 s after each start of the database, and after each change of the managers' leader. After a restart it also waits up to a lease for silent machines. If the servers were only pointed at an old copy by mistake, point them back, and nothing is lost.

A shard serves from one database at a time. Before a server uses a database, it asks which one the others use, and it serves nothing while one of them could serve from another.
`status` then shows that the shard is divided, and the servers that have not moved go on confirming writes, which the copy lacks. `shard resume` refuses until
every server has shown the same database, so start or `replace` one that is down.

A silent server may be dead or only cut off, so each server needs a lease of 3 s on its database. It gets one when all the others have answered it, or else from the leading
manager, which grants leases on one database at a time. A server that reaches neither serves nothing.

A server that is given another shard's database stops neither shard.
A loss that leaves no proof is assumed not to happen unannounced.

The servers create the trigger `placewell_tripwire` to notice changes by SQL, so their role must own the table. With the trigger disabled, they
still notice a load of all the rows. Each server keeps its last commit in the small file `database-start` in its `--dir`. If that disk is full or
read-only when the database starts, the server leaves the shard to the others until it can write, and `status` says why.
