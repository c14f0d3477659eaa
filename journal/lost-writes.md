# Answers whose writes may have been lost

**Superseded** by [generations](generations.md). The shards no longer tell each other of losses.

**Problem.** An outside check of v0.5.0 made 20 keyed writes to two shards and ran `recover --accept-data-loss` on one. Eleven retries were told
`done` for a record that was empty, because their keys were on the other shard. `shard reset` and a restored PostgreSQL database did the same.
The three `TestAnAnswerIsUnknownAfter…` tests in `e2e` show it on real processes.

## Options

Only the last was built. The others were weighed by argument.

| option | why not |
| --- | --- |
| Store each write's shard and revision with the answer | Every module call would carry them back, and programs of v0.5.0 would report none. It alone would keep the answers that are still true. |
| Stamp each claim with the shards' histories, and compare on a replay | Every replay would need every shard. A gateway with a stale stamp would spoil new answers too. |
| Let the `recover` command delete the answers | It could be interrupted, a day's ledger has billions of keys, and no command runs when PostgreSQL is restored. |
| **The shard that lost writes tells the others, and each treats its older answers as expired** | Chosen. It changes one row in each shard, and gateways of v0.5.0 obey it unawares. |

A request does no more work than before. A batch reads one more row, in the same trip as the others.

Claims get a new revision at the same moment. So a request that was running, and whose write may be gone, cannot store `done` afterwards.

## How a shard knows

| loss | sign |
| --- | --- |
| `recover` | The Raft term is in another recovery epoch. |
| `shard reset` | The managers say so, before the shard serves. |
| A dump is loaded | A row that is written only once has another `xmin`. `VACUUM FULL` and `FREEZE` keep it. |
| Older files, or a standby that lagged | The rows lack the last batch that one of the shard's servers committed. [Each is asked](bugs/postgres-second-restore-replays-lost-write.md) at every start of the database. |
| The same, while a server was stopped | There is none, so a new start of the database that some server cannot vouch for is taken for a loss. |

The store's simulation now requires that every replayed answer have its write. It found that a shard which goes back to before a `shard add` told
only the shards that it remembered. So each reply carries the hearer's map, and a shard that thought itself alone reports when it is corrected.
It also found that a backup read its pages without that row, and so a restore brought the answers back.

The last rule in the table costs the answers of the past 10 minutes when a database restarts together with one of its servers. Taking every start of the database for a loss would be simpler,
but would cost them at each failover.

A dump can be loaded at any moment, and an idle shard looks only every 250 ms. So where some of several shards are in PostgreSQL, a replay first has
each of those check itself, and reads its key again. It is refused if one has not answered within a second.

## What is left

A majority of an embedded shard that returns with old disks, and no `recover`, is not noticed. A shard that the one with the loss cannot reach goes
on replaying until it is told, so the latter [serves nothing meanwhile](bugs/recover-replays-before-other-shard-is-told.md). A store server of v0.5.0 neither tells nor hears.
