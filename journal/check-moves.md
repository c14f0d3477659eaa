# A check of slot moves, sweeps and expiry

A model that wrote none of this code read it and ran it on real processes. The verdicts are model-labelled.

## Found and fixed

- [An expiry kept the store from being restored.](bugs/expiry-blocks-restore.md)
- [Restored records could expire again](bugs/restored-records-expire-again.md) without consent.
- [A rollback to a shorter expiry blocked later deploys.](bugs/rollback-to-shorter-expiry-blocks-deploys.md)
- [The calendar miscounted its seven days](bugs/calendar-miscounts-its-seven-days.md) in three ways.
- [A slow disk could fail `shard add`](bugs/slow-table-creation-fails-shard-add.md) on PostgreSQL.
- The manual said that records from a backup file get new dates. They keep their own, so those that are due are deleted.

## What held

| Run | Result |
| --- | --- |
| Managers restored from before a `shard remove`, with the removed servers alive, dead or emptied | No record was lost, and a deploy and a `shard add` followed. |
| The same in the middle of the removal, with 45 MB of records and every server of the taker killed | The move ended with all 1,550 records. |
| A backup of two shards, restored after one had been removed | Every record came back. |
| Transactions while two PostgreSQL servers move slots away and back, and the shard is removed | Each confirmed one was read whole. This is now a test. |
| The tests of moves, walks and expiry, three to five times under `-race` | All passed. |

Range drops, the filter of keys, the sweep's saved place and the dismissal of jobs were only read, and showed no fault. Neither `recover` nor an upgrade
was tried on real processes in the middle of a move.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `TestMovesSurviveRivalsAndCrashes`, `TestAFullTakerKeepsNoKeyWaiting` and `TestScansSortTheVersionsAndStillShowTheirOwnMoment` | They are stricter than what they replace. |
| `TestAGrantMayOverlapWhatIsOwned`, `TestAStepOfAMoveEndsWithItsGeneration` and `TestAGrantThatIsRepeatedRepeatsNoRevision` | They are as strict. |
| `TestStepsDoNotNarrowForWhatEachTableCostsAnyway` | It was rightly deleted, since the width is a constant. Moves of 45 tables took 3 to 8 s on a shared host. |
