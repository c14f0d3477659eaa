# A check of tasks with a key

A model that had not written [the feature](keyed-tasks.md) read its code, and tried it on real processes. It found no bug.

Twelve clients each owned a key. Their `Atomic` requests sent a task, sent two from two processes, sent to their own key and to a shared one from parallel calls, cancelled, or cancelled and sent.
One request in five hung up within 8 ms, and was repeated. The tasks were `Atomic`, and one in 17 gave up into `OnGiveUp`.

The check required that each key's tasks ran in order and at most once, that none ran which was not sent, that none committed after its cancellation had been answered, and that all after the last cancellation ran or were refunded.

| Tried under that load | Runs | Result |
| --- | --- | --- |
| A deploy, a rollback, an added shard, and crashes of both machines and two store servers, on two embedded shards | 2, of about 4,500 requests each | Right |
| The same, starting on PostgreSQL | 3, of about 3,000 | Right in two. In the first, one refund was missing when the check looked |
| A restore to an instant within the move, `task resume`, and more load | 1 | Right |
| A build of v0.9.0 while a node runs v0.8.0 | 1 | The deploy is refused, with the reason |

The first check did not wait for refunds. A crash had just interrupted attempts, so that refund was probably still waiting for its retry, but the run's data were not kept. Later runs waited until no task was left, and missed none.

## The missing refund

Another model looked for a way to lose it, and found none. It read the runner, the shard's lines, the queues' fronts and their stamps.

- **On real processes,** five runs started on PostgreSQL, and had a deploy, a rollback, an added shard, a crash of the database and twelve crashes of machines and store servers, in random order.
  Of 17,370 keyed tasks, 3,509 gave up into a refund. Each that was not cancelled ran or was refunded, once.
- **A check that does not wait does miss refunds.** Each run ended with a crash of both machines. In four of the five, one to nine refunds came only about 20 s later, which is when an interrupted attempt counts as lost.
  That fits what was seen, though it cannot prove what happened in that run.
- **No simulation had `OnGiveUp` under faults.** `TestGivenUpTasksThroughFaults` now has.

## What is left

**Not tried:** a lost zone, PostgreSQL with two servers, a restore from a file, a line of 100,000, and a store server of v0.8.0. The author's tests have a restore from a file and such a server. The lines that its commit removed from tests held no assertion.
