# A check of the last fixes before v0.9.0

A model that wrote none of them read every commit after b3920d80, and tried the riskiest on real processes, on two cores. All of it is model-labelled, and each trial is a single run.
The verdicts on the tests are in [changed-tests](changed-tests.md#changes-after-b3920d80).

## What it found

| Finding | State |
| --- | --- |
| A build of v0.8.0 erased a field that its successor had added to a type that marshals itself. The deploy needed no flag, and gave no warning. | [Fixed](bugs/previous-release-erases-field-in-marshalled-type.md). The deploy is refused. |
| Machines that joined during a rollout counted as a zone's return. When four became six at the cut, a build that failed half of a route was only `doubtful`, and went on serving. | [Fixed](bugs/lost-zone-rolls-back-good-build.md). The same run now rolls it back. |
| A restore of the managers serves a bad build whose watch the backup had caught. | [Since fixed](bugs/restore-ends-a-watch.md), with an expected failure. |
| The slow shard's new test passed without its fix, once its lag had been lowered. | Its author [replaced it](changed-tests.md#changes-after-b3920d80). |

The reviewer wrote the two fixes, and nobody else has read them.

## What held

| Change | Trial | Result |
| --- | --- | --- |
| Expiry after an outage | A table kept records for 5 s. All of its shard's servers were killed for 7 s, and a second shard was then added and removed. | None of 469 records went in under 5.2 s. They lived up to 16 s around the outage, 12 s around the first move, and otherwise 7.3 s. |
| The same on PostgreSQL | Both store servers were paused for 7 s, and one was later killed. | None of 307 went in under 5.2 s. They lived up to 14 s around the pause. |
| Time limits that follow a slow shard | Four clients added to one record, while its leader or both followers were paused, and then the leader was killed. | See below. Each of about 3,060 additions in a run was confirmed, and was applied once. |
| A rollback drops a late deploy | A deploy was given as soon as an operator's rollback had returned, and another after the runtime's own. | Neither was dropped. |
| Undescribed types | A build of v0.8.0 stored `time.Time`, `big.Int`, `netip.Addr`, `netip.Prefix`, `url.URL`, a UUID and decimals, and was built again with v0.9.0. | It deployed with no flag, before and after the first fix above. |
| The judge | A build failed half of a route, once with no fault and once with the leading manager killed at its cut. | It was rolled back both times. |

This is the longest time in which no write was confirmed, in seconds.

| Fault | v0.8.0 | Now | Now, with a program built with v0.8.0 |
| --- | --- | --- | --- |
| The leader is paused for 4 s | 0.72 | 0.76 | 0.76 |
| The leader is paused for 1.2 s | 0.78 | 0.75 | 0.75 |
| Both followers are paused for 1.2 s | 1.59 | 1.62 | 1.61 |
| Both followers are paused for 4 s | 4.02 | 4.03 | 4.02 |
| The leader is killed | 0.11 | 0.12 | 0.15 |

That trial had no transactions, and came before the change to forwarding.

## From reading only

- A fleet that loses a quarter of its machines during a rollout still excuses a build that fails under 90% of a route. The judge cannot tell a planned scale-in, or a batch of restarts, from a zone's loss.
  A new leader also counted machines that joined under the old one. It now counts no more than the first leader knew.
- Two deploys of one binary share an id if they race. If the first began before a rollback and the second after it, both can be told that they were dropped.
- `--allow-breaking` is one flag for several consents. An operator who passes it for a type that marshals itself also skips the check for stored tasks that the build lacks.
- Only a move and a restore bring a record with another shard's date, and both start the count for expiry again.

It did not try wrong clocks on real processes, a restore of the store, a client's hang-up, a shard whose servers run two releases, or the changes to floods of dials.
