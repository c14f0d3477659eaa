# The store is the authority on its map and its schemas

The managers' log held the shard map and the list of schemas that records may have, and nothing checked either against the shards. An
outside check restored one side without the other. The cases are now `e2e/scenario/restore_test.go`. On a65e469 they gave:

| case | result on a65e469 |
| --- | --- |
| Managers older than a `shard add`, then another `shard add` | The command succeeded, and the first counter read ended in 504 |
| Managers older than the store's schemas; a shard recovered to before a sweep | The command succeeded, with a build that could not read the records |
| A shard's disks all lost | `status` showed no problem, and `restore store` gave up after 10 s |

## The map

The leader asks every shard each second, and again before any change (`kv.DrawChart`). A shard knows the last map that it obeyed and its own
replicas, so any one leads to the rest. Epochs follow the cluster's age, as versions do, because nodes outlive a restore and may have
seen an epoch that no shard was told of. Their upper half names the store, so a client can tell a new, smaller store from a stale map.

- **Reconcile once, in `restore managers`.** It misses `recover` on either side, and a PostgreSQL restored with its own tools. Not built.
- **A store id as a new field of the map.** Maps travel in a binary form that a65e469 parses to its end, so old processes would fail. Not built.

## The schemas

- **Keep the list as ordinary records.** It would travel with backups and moves. But it would mark a new store as used, and one shard can go
  back without the shard that holds the list. Not built.
- **Let shards read each record's header as it is written.** Exact, but on the request path, and it cannot see that a form has gone. Not built.
- **Read every table after each restore.** Managers that recover would keep a large store out of service for no reason. Not built.
- **A seal in each shard's log, and read only the tables whose seals differ from the catalog.** Chosen. The records stay the only truth, so old
  stores and backups, which have no seal, need no migration. It costs one more read of a table after its sweep, and of every table after a
  `shard add`, a restore or the upgrade. The time that takes on a large store was not measured.

The survey replaces the catalog's claim. A union would be simpler, but restored managers would then refuse the very build that wrote the store.

## A lost shard

Restoring only the lost shard would keep more data, and would let a key replay `done` for a booking that is gone. So `restore store` replaces
every shard, and going on without the records is a separate command that asks for consent. Slots that no shard owns after a recovery are not
claimed automatically either: that would turn a loss into a silent one.

## Wrong guesses

- I made `recover` wait only if a move was under way. The seeded simulation lost writes in seeds 12, 74 and 173: the move had just ended, and
  a client with its map still asked the recovered giver first. It now waits a lease and `kv.Patience` after any move.
- I took a sweeper's report for fresh. A process built with a65e469 ignores a map with fewer shards, swept the forgotten store, and reported
  success; the survey contradicted it, and the two alternated without rest. The survey now pauses before it asks for a sweep again, and the
  procedure for a smaller store stops the nodes.
