# A check of copies and the judge, after the change to kept contexts

A model that had not written these changes read them, and ran a small program on real processes: two or three nodes, 60 keyed requests a second, and 20 more from clients that hang up. Every write carried the ID of the request that made it.

**Found:** A copy that used the kept context of a request which was still running made 48 real writes in one deploy, and the deploy passed. The manual said that a copy could never write with a kept context. It was reported to the author.

| Tried | Result |
| --- | --- |
| A timer that writes and calls with the context of `open`, wrapped in three ways | No write |
| A deploy after a build of v0.8.0 | It was not tried on copies, and said why |
| A shard is added while copies run and the judge watches | The good build stood |
| A node is killed while a wrong build is tried | That was dropped, and the next good one passed |
| A rollback, and then a good and a wrong build | One stood, and the other was dropped |
| The store is lost and restored while copies run | The deploy was dropped for that reason, and a later wrong build for its own |

The test of kept contexts that was deleted has a successor in kept_test.go. One bound of the judge's tests went from 9.5 to 10 s, beside a new case at 9. We count neither as weaker, which is a model-labelled verdict.

**Not tried:** members of v0.8.0, PostgreSQL, the pace of copies on a busy fleet, and the judge's allowance for spells of failures.
