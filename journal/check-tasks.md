# A check of tasks

A model that had written none of the code for tasks read it, and checked recorded histories against docs/tasks.md. The same model wrote the four fixes below.
All of this is model-labelled. The tasks' author had replaced or deleted no test.

## Promises, and the builds that break them

The program and the checker are in e2e/audit/later. Each attempt is logged to a file, and its effects are counted in a table. `.ci/sabotage` runs the first five builds.

| Promise | Sabotaged build | Violations |
| --- | --- | --- |
| A stored task runs to its end or is reported. | `task-hidden`: a queue's front is never lowered | 66 |
| A task that was not stored does not run. | `task-sent-before-commit` | 99 |
| No task starts before its time. | `task-early` | 85 |
| A task is repeated only if the program asks for that. | `task-repeated` | 16 |
| Its writes are made as often as its options say. | `task-not-atomic` | 19 |
| An attempt runs on one version, which no earlier answer has replaced. | A runner does not ask its node before a claim. | 43 |
| No task gives up without a fault or an error. | The build before the fixes, in a rollout | 30 |
| A restored task waits for the operator. | No task counts as restored. | The test fails earlier, as none is held. |
| Each task has one ID of its own, and a schedule sends each of its times. | None was tried. | |

The first test of the cut caught nothing. It paused a node once the cut was logged, and by then the node had told its processes. The test now has a dead machine put the cut off.

## Found

- [Long attempts were killed in a drain](bugs/long-attempts-killed-in-a-drain.md).
- [A schedule dropped a time that the clocks skip](bugs/schedule-drops-a-skipped-time.md).
- Two known gaps were closed: [tasks ran on a replaced version](bugs/task-on-a-replaced-version.md), and [the judge ignored tasks](bugs/judge-ignored-tasks.md).

## What held

Each of these ran to its end once, on two cores of a shared host whose load average was 200 to 300. The orders include times in the past, and
transactions that keep a task locked while later ones are claimed.

| Run | Orders |
| --- | --- |
| Two shards through kills, pauses, partitions, a wiped disk, moves, `shard add`, `shard remove`, rollouts and a rollback | 5,445 |
| The same, in a build that sets each process's clock for tasks up to 20 s wrong | 5,420 |
| `restore --at` across a time of the schedule, and then a backup's file into three shards | 2,803 |
| Two PostgreSQL shards through kills, pauses, moves, `shard resume` and a rollout | 3,883 |
| A node that is paused through a cut | 2,283 |
| Attempts of 135 s through a rollout, a rollback, a drain and a node's restart | 30 each |

The first try at the first run sent 150 orders a second, beside another cluster. That saturated the cores, and it was stopped after `shard remove` had taken two minutes.
The runs above sent 60. The clocks of store servers and managers were not skewed, and no PostgreSQL database was taken back in time.
