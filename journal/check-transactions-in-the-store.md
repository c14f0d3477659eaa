# A check of transactions and counters in the store

A model that wrote none of [the code](transactions-in-the-store.md) checked it, so all of this is model-labelled. The host was shared.
It found no lost write and no wrong answer. It found two faults of waiting, which are fixed:
[a starved `Update`](bugs/transactions-starve-a-plain-update.md), and [a waiter in doubt](bugs/a-waiter-in-doubt-stops-its-processs-writes.md).

## The outside check

[e2e/audit/bank](../e2e/audit/bank/bank.go) uses only the public API, and takes its rules from the manual. Its author had read the store's code first.
Its short form kills one leader in a move and pauses another in a rollout. The long form also strikes processes, nodes and a whole shard, adds and
removes shards, and has a run on PostgreSQL. Any transaction may abort, so it does not judge availability.

The first load had short bodies and independent clients, and its short form caught one sabotage of five. So bodies now linger over their locks, rivals
are sent in pairs, and a client reads back what it has just committed. Each cell is one short run, and four of the five were caught only once or twice in it.

| Sabotage | First load | Present load |
| --- | --- | --- |
| The commit's check ignores intents. | Missed | A cycle |
| A plain read passes an intent. | Missed | Not serializable |
| No decision is kept. | Missed | Half a transaction, and a wrong counter |
| A shortage counts open holds as sold. | A counter's rule | A counter's rule |
| A take counts open gives as made. | Missed | A counter's rule |

## What else held

| Trial | Result |
| --- | --- |
| 5,000 transactions take from a counter of 3,000, and a fifth give up. It ran on the embedded engine, and on a PostgreSQL shard with two servers. | Exactly 3,000 were sold, in 2 s, and none aborted. |
| One take needs what 4,000 abandoned holds have. | It succeeded after 5.6 s. |
| A real build of v0.6.0 alternates with one that uses transactions, through two deploys, seven rollbacks, a pause and a kill. | The history passed. |
| Scans, `export` and a backup, after a machine died with locks | `export` waited 5 s. |
| `recover --accept-data-loss` under load | Commits resumed, and no lock stayed. Atomicity is not promised there, and was not checked. |

`Row.New` and the versions that it undoes were only read. A row is marked only if the batch read it as absent and set it once, and a command applies only
to the state that its batch read. A full disk had no test with transactions. `TestAFullDiskRefusesNewLocksAndEndsOldOnes` now covers the shard's rules, but no real disk.

## The tests that were changed

| Test | Verdict |
| --- | --- |
| `TestMemoryFreesWhatHasExpired` | As strict on leaks. It allows a later release of memory, as a shard does. |
| `TestAUsersBinaryLinksNoServer` | It allows the packages of the store in memory by name. The barred libraries are the same. |
| `TestARequestKeepsToItsBudget` | As strict, since it leaves out the same store under its new packages. |
