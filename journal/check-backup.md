# A check of continuous backup, the audit log and the roles

A model that wrote none of the code read it, and ran examples/booking with about 150 keyed requests a second, on two or three shards of three real processes.
After each restore it compared the space, the credit and the count of bookings, and retried every key that had succeeded. This review is model-labelled.

## Bugs, all fixed

- [The latest instant stayed at a shard's removal](bugs/backup-ends-at-removed-shard.md).
- [The first requests of an added shard ran again](bugs/restore-forgets-first-keys-of-added-shard.md).
- [A killed restore could not be repeated](bugs/restore-killed-while-emptying-servers-cannot-repeat.md).
- A restored table [mixed with other records](bugs/restored-table-mixes-with-other-records.md), and [took any declaration](bugs/restored-table-takes-any-declaration.md).
- [A directory that hung blocked the next target](bugs/hung-backup-directory-blocks-next-target.md).
- [Verifying took pruning for damage](bugs/verify-takes-pruning-for-damage.md).
- [The audit log left out some flags' values](bugs/audit-log-omits-values-of-flags.md).

## What held

| Trial | Result |
| --- | --- |
| Store servers, or all managers, killed while the shards were replaced, with spares running | The command ended by itself. The sums agreed, and no key ran again. |
| A target that was full for 5 s | No request failed, `status` named the cause, and the log had no gap. |
| Every disk of the managers, the store and the node lost | The manual's steps brought back all but the last 0.35 s, and needed `--accept-data-loss`. |
| One shard lost while another was being removed | The sums agreed, and the last 0.7 s were lost. |
| 40 runs of `backup verify` with a retention of a minute, while servers were killed | All passed, as did a restore to 55 s before. |
| SeaweedFS paused for 8 s | No request failed. The secret key was in no log, status, audit entry, disk or backup of the managers. |
| `backup store FILE` under load | The sums agreed after its restore. |
| Each role on `backup stop`, `shard hot`, `export`, `audit` and `drain --zone` | As in the manual. |
| `backup managers --from` with no majority | It worked, and the audit log delayed its end by 3 s. |

An outage beyond the log's limit was not tried.

## Tests

The author replaced none. `TestAGapInAContinuousBackupIsNeverPassedOverInSilence` now sends the missing log to another target, since a backup that is started
again ships whatever log the replicas still have. Its assertions are the same.
