# A check of tokens, leases, differences, imports and restored revocations

A model that wrote none of these changes read them, and tried them on real processes at 1d74b4f6. Everything shared two cores of a busy host. Each trial ran once unless a count is given.

## What it found

Both finds come with 4bab9089, which keeps revocations in the continuous backup. Each takes several steps, failed 2 runs of 2, and passed without its trigger.

- **refused-restore-revokes-real-operators.** A cluster that was once restored from nothing takes the revocations of any target with the same signing key, and does so before `restore store` checks its flags.
  So a command that names a rehearsal's target by mistake, without `--accept-data-loss`, locks out for good the real admins whom the rehearsal had revoked.
- **second-restore-revokes-new-machine.** Everything is restored from files while the target is out of reach, and a new machine takes the name of one that was revoked after the managers' backup.
  A later restore of the managers reads the old list from the target, and revokes the new machine.

## What held

| Change | Trial | Result |
| --- | --- | --- |
| Tokens and marks (5729b217) | With one store server dead, another was stopped or killed, and then killed twice more as soon as it served. Its first disk was then put back, with its witness paused and the dead server started. There were six rounds, three with one server of v0.9.0. | The old disk never served, and the counter never went back. The second crashes cost 2 to 3 s, or 10 s for the server of v0.9.0. The case of the hung disk passes. |
| A starved leader (d4fb4ea7) | Every set of the three servers ran for about 20 ms in each 0.5 s, and two did so in turn beside a dead one. | The lead went to a server that was well, and stayed when all were starved. All 13,281 increments were done, with no value repeated or out of order. |
| The lease's connection (9aa55df5) | The checker of leases ran deploys, rollbacks and drains under 17 faults, and under 20 more in a half-upgraded cluster with builds of v0.9.0. | None of 37,073 requests touched two versions or went back, and no other rule was broken. |
| The same | A serving node was revoked. Another was paused, removed, replaced under its name and woken. | The first stopped serving after 8 s, and the second refused all of 40 requests. The case of a twin passes. |
| Differences (bd20cd70) | One of two nodes had a damaged copy of the serving binary at a deploy. | Both got the right bytes. |
| Imports (623e40a6) | The command was paused for 12 and 36 s, the command and its process for 10 s, and the store for 8 s. | Each import ended well, with all 20,000 records. |
| Revocations (4bab9089) | Everything was restored after an admin's revocation, twice. | That admin stayed revoked, and the other operators worked. |
| A returned copy (677b0339) | A copy was deleted, a field erased and declared again, and the copy made again. The store was then restored to the first copy's time. | The second copy kept the new values, and the restored one showed none of the erased ones. |

## The replaced tests

These verdicts come from reading the diffs.

- The wait in `TestCrashesWhileAMemberIsDown` and `TestAMarkIsNoProofOfAnOldDisk` now names the right witness. The faults and assertions are the same.
- The two tests from full_set_test.go are stricter: they allow 5 s and not 60, over many seeds. The moved mutants are kept, and the reworded one removes the same rule.
- `TestARestartAfterASnapshotOfMemoryThatKeepsTheClock` still needs a lost commit or a stale read, so it is as strict.
- `TestAKilledImportWritesNothingAnHourLater` and `TestASourceOfTheLastReleaseSendsItAsItIs` are stricter. The old bodies of the two tests of revocations are kept under new names.
- The test of the deleted relief.go had cases for a single stall and for a follower's cut link. Its successors have neither, and they call `NoteStall` themselves, so they do not cover the ticker's detection of a stall. The trial above did.

## What it did not try

It did not try groups of five, snapshots of memory, a crowded `/dev/shm` (63315937 was only read), a starved leader beside servers of v0.9.0, or a node whose session alone is cut.
Nor did it try differences across a slow link, a late write of a killed import, or revocations in a bucket. The gateways' and cursors' replaced tests were not part of this check.
One lead is left from reading: if a deleted copy's name is reused for a copy of another table, and a restore brings back the first, the sweep seems to apply the second table's erasures to it.
