# A check of the placement for critical routes

This is a model-labelled check of [that change](critical-layout.md), by a model that had not written it. Six nodes in three zones ran six modules that did not fit on one. A `Critical` route named the key of a keyed module,
and got 230 requests a second, of which 40 had one key and 40 were given up by their clients after 3 ms.

| Step | Result |
| --- | --- |
| A deploy, a drain during a deploy, a rollback, and a shard that is added | None of 6,098 patient requests failed |
| A node is killed, and a build deployed at once | None failed at the other gateways |
| The shards are wiped and restored | None failed from 8 s after the restore |
| The same, apart from the shard and the restore, with new managers over nodes, stores and builds of v0.8.0 | None failed |

No answer mixed two builds, and no ordinary key was counted twice.

**One test was replaced by a weaker one.** `TestARouteIsPlacedWithTheOwnersOfItsKey` ran Larkspur on 20 machines, and its successor gives them eight times the memory. Of the old test's first four seeds, three passed before the change and one after it.
In the others, some owners of `inventory` cannot run a booking, so its requests do not enter at their keys' owners. Its author then added a test of the same case, which bounds a booking's calls and hops at their earlier figures.
The test of a drain has new seeds, and one of them fails without the fix.

Not tried: a hypervisor's steal, the loss of a zone, PostgreSQL, and any figure of speed.
