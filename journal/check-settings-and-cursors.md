# A check of the fixes to settings, task IDs, trusted types, schedules and cursors

A model that wrote none of the changes checked 108c3c44, 69b24ad6, 39080264, f78d8287, 40a0d98a and f413cd11 on real processes, at 45b99761. It found one regression, and four remainders of the old bugs that the proposed known issues do not cover.

## What held

- **Task IDs.** A build of v0.9.0 sent 37 different arguments, and the rebuilt program sent them again in the task's retry. All 37 kept their IDs. They included empty collections, -0, NaN, zones, arrays, pointers, embedded structs, `big.Int`, `netip` and `url.URL`.
- **Cursors.** Plain, cut, lengthened and relabelled cursors gave `ErrBadCursor` at both gateways, as did one of another group. A page's cursor from v0.9.0 opened, and its `CursorAt` opened only under `TrustCursors`. The new `CursorAt` worked in a transaction, and its cursor opened after a rollback to the build of v0.9.0.
- **Settings.** A deploy that changed a key and a flag was refused, also in a dry run, and in its turn behind two others. The error's advice worked on a build of v0.9.0, and the next bad release was then rolled back with the rotated key. A bad binary that only replaced a key was rolled back with the new key.
- **Schedules.** A missed time was sent once after its schedule was removed. A rollback to the schedule sent nothing for its absence.
- **Trusted types.** After a rollback, a rebuilt program kept the field that a later build had added to a gob type.

## What was found

Each failed at least twice, and passes without its trigger.

| Find | What happens | Is it new? |
| --- | --- | --- |
| trusted-put-is-refused-for-good-after-rollback | A release that changes a trusted type's fields is rolled back. If the type uses a nonce, later releases then refuse each `Put` that leaves the value unchanged, even in records that they created, until the type changes or gets `Understands`. Nothing warns, and only the bug's journal entry says that it lasts. | Yes. It passes before 69b24ad6, and on v0.9.0. |
| rebuilt-fix-drops-trusted | The release that was rolled back changed only the type's methods. A rebuild of the earlier code drops its addition in an `Update` of another field, in 10 of 10 records. | No, by reading. |
| last-releases-schedule-loses-missed-time | A schedule of a v0.9.0 build is removed or changed while its module is down. Its missed time is neither sent nor reported, though docs/tasks.md now promises it. | No, by reading. |
| rollback-keeps-text-that-earlier-binary-rejects | A bad binary comes with a text that only it accepts. The deploy is not refused, its rollback cannot start, and it serves on. | No. v0.9.0 does the same. |
| map-change-passes-as-rotation | A deploy removes one entry of a map of numbers and spoils another. It counts as a rotation, is judged bad, and serves on. | It was not run on v0.9.0. |

## The shared cases

Of 41 cases, 39 pass, and all compile. Two that fake the clocks first ran out of time in their builds on a loaded machine, and passed when run again. These two give no verdict:

- **automatic-rollback-revives-rotated-key.** Its deploy is now refused before the cut. The fixer's copy, which does as the error says, passes. That copy tests a file whose secrets are apart, so it is a different test. The case should count the refusal as right, and keep a variant in which only the key changes.
- **gob-argument-changes-task-id.** `Send` refuses an argument that marshals itself, as the docs say, so no refund is sent. The case should count that refusal as right, as two others do.

## The replaced tests

These verdicts come from reading the diffs.

- **Task IDs.** The two tests now require equal IDs where they required different ones. That is the contract of v0.9.0, and the new test of the refusal within one attempt supports it. They are as strict for that contract.
- **`TestABuildThatIsDeployedAgainAfterItsRollbackIsStillSuperseded`** is stricter. But its row "another binary follows that" asserts the state in which the second find loses data, and no expected failure shows that loss.
- **The tests of mixtures and rotated keys** are as strict about revived keys and mixed files. All of their releases are in `reshaped`, or have an equivalent there. They no longer require an automatic rollback of such a release while the secrets are not apart. That ability was given up on purpose. No expected failure is left for bad-release-waits-for-operator, though the last two finds show that it remains.
- **admin's tests of texts** are as strict. The rows that changed now count more texts as withdrawn.
- **`TestNoRollbackRevivesARotatedSecretWhoseSettingWasRenamed`** keeps its main assertion, but has lost its control. The rollback is now refused before the rotation too, so the rotation no longer decides the test.
- **The e2e tests** follow the new contract, and still check that no value is printed. After f78d8287 the audit's flawed deploys are judged again, so it is as strict as before.
- **The tests of schedules** are stricter.
- **The tests of cursors** are stricter, but for the stored cursor, which now needs `TrustCursors` on purpose. The job's test covers the unchanged program.

## Not tried

The check did not try managers of mixed releases, the loss of a manager during a refusal, or a restore with a removed schedule. Nor did it try a plain cursor in a real job, `CursorAt` on a full store, or a `Rest` in a task's argument beyond the shared case.
One lead comes from reading: `CursorAt` now gives other bytes each time, so a task that puts its result in another task's argument gives that task a new ID in each retry. The cursors of pages did so already.
