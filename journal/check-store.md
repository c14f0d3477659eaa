# A check of identities and generations

A model that wrote none of this code read it and ran it on real processes. The verdicts are model-labelled.

## Found and fixed

- [A server with the wrong connection string stopped a healthy shard.](bugs/stray-server-stops-another-shard.md)
- [The version of a new generation waited for room, or was dropped,](bugs/new-generation-waits-for-room.md) while nothing served.
- [An interrupted `recover` could not be repeated.](bugs/interrupted-recover-is-refused.md)
- Errors numbered shards from 0 and `status` from 1, so a log named the wrong database. `profile` did not check which machine it had reached.

## What held

The load was 40 keyed appends a second. An audit then read every record and retried every key. It found no `done` for a lost write, no write twice,
no refused write that ran, no loss after the command, and no response from an older version. It did not cover the runs of `shard reset` and
`restore store`, which only had to serve again.

| Run | Result |
| --- | --- |
| VACUUM FULL and FREEZE, CLUSTER, REINDEX, `pg_upgrade` from 15 to 15, restarts and crashes, a restart of every server, a failover, PgBouncer | No shard stopped. |
| A database put back from files, by `pg_restore --clean`, by a plain dump, and in part; also during a move, a rollout, and with restored managers | The shard stopped, and served after `shard resume`. |
| A database from before the last `shard add` | It was refused, and the shard served again from its later rows. |
| `recover` of a giver during a move with a paused node and a build of v0.6.0, and of two shards during a rollout | Each ended in a new generation. |
| The leading manager killed during each of the four commands; a restore into emptied databases, and into another layout | Each command ended, and the program served. |
| A freed address reused by a new shard, while a former peer lagged | That peer seated the empty server. The managers made it a spare again within 5 s, and the shard was added. |

## The tests that were replaced

Those of the gossip and of repeated moves have no mechanism left to test, and the stop that took their place is tested. That a move carries no answer
past a loss had lost its test, and is now `TestAMoveCarriesNoAnswerPastAGeneration`. One property was given up by design: until the operator's
command, healthy shards replay answers whose writes a stopped shard has lost. The manual now says so.

## What remains

- In mid-upgrade, a PostgreSQL restart while one of the shard's servers is down stops the shard, if the other runs v0.6.0. It needs the rest of the
  upgrade and `shard resume`. This was reproduced, and has no test.
- A build of v0.6.0 sends no version with `Settle`, so [one that has begun can land](bugs/settle-stores-answer-after-loss.md) in the next generation. `Settle` was only read.
- By reading, an empty member that a lagging peer of its former group seats first stays out of its own group until it is restarted. It holds no state,
  and is not healthy meanwhile.
