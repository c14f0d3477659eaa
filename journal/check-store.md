# A check of the store's procedures, and of the planner in a zone's outage

A model that wrote none of this code read what had changed since c52af5d, and ran what follows on a very busy host. Every verdict is model-labelled.

## Found

- [Two histories of a shard could share a revision](bugs/pacing-undoes-part-of-a-revision-skip.md).
- [A repair or a drain waited for a regrouping's turns](bugs/repair-waits-for-its-turn-in-a-regrouping.md).
- [The governor could hold expiry or a move back for good](bugs/governor-holds-upkeep-back-for-good.md).
- One of 171 seeds of `TestLayouts` failed through the test's own fault. Its episode without faults met a slow request of a version that the episode before had retired, and the shard
  rightly refused that. The episode now excuses that one error, and only for requests that began before it. Another model has [reviewed this change](changed-tests.md).

## Held

| Run | Result |
| --- | --- |
| `Range` against a model, with rows in proposals, sorted runs, a sealed generation and the database | 1,000 seeds of 600 ranges agree. Without the fix in a2cdd9f8, all of the first 8 fail. |
| Real processes: a PostgreSQL giver's rows are put back by two spans in mid-move, and it is resumed, under load | All 80,000 records remain. No counter went back beyond the copy, or after the resume. |
| The same for a move that v0.6.0 began, with the managers and store servers upgraded in its course | The same. The move waits until the giver is upgraded too. |
| Real processes, 12 machines: the leader's zone dies in the first regrouping, then both machines of the ledger, and one more is drained | No promise broke. Requests failed for 9.3 s after the ledger's loss, and the drain took 2 s. |
| 12 machines: the ledger's machines die in a regrouping, and then a zone | No promise broke. Requests failed for 9.7 s, and then for 0.4 s. |
| 15 machines: the leader's zone dies 2 s into a later regrouping | The move was given up, and 0.3 s of traffic failed. No answer was wrong. |
| The store's simulation | 150 seeds of tasks, 100 of transactions, and seeds 100 to 159 of the procedures pass. |

The machines had little load, so these runs say nothing about survivors that are short of CPU.

## Left as it is

A restore that stops after announcing itself, but before it stops a shard, leaves `status` asking for it again while the store serves. Until the next generation the judge
takes that for an outage of the store. That was [fixed later](bugs/abandoned-restore-stays-announced.md).

## Tests that their authors changed

None of the store's was replaced. Two expected failures of the planner became assertions, which is stricter.
