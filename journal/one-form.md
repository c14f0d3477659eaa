# A record has one form

**The problem.** During a two-way change a record had a form for each version, and both could be written. A conversion got the other form as
`previous`, and a merge of 835 lines made up for conversions that ignored it, by calling them with made-up values to infer what they meant. It had 26 bug
files and five known issues, and two more ways for one old write to erase an acknowledged element were found with no fault at all. The latest fixes had
caused new bugs. No set of trials can find what an arbitrary function means, so the kind could not be closed by more of them.

**The rule.** A record is one value in one schema. Within a schema, a version carries the fields that it does not declare. Between schemas, the program
converts, and a write that does not round-trip is refused. [The manual](../docs/schemas.md) is the contract. A prototype by a model, with no catalog, had no wrong
read in 10,000 random histories, but lost a field that was added inside a list's element. The choices below were argued, and only the chosen ones were built.

## What names a schema

| Option | Result |
| --- | --- |
| A hash of the type, as before, with the managers telling each version which hashes are its own | The old version may meet a new hash before it has been told. |
| The managers give a compatible type the first one's hash | They must guess whether a changed type in a chain of conversions continues the old schema or the new. Managers that are new or restored cannot match a build to its records. |
| Count the `From` options | Deleting the oldest shifts every number, so records would be read in the wrong schema, as if fields had been added. |
| The program's `state.Number`, which `From` must raise | Chosen. A record describes itself, a schema cannot return by another way, and an export has a readable mark. It costs one more option in each conversion. |

## Where unknown fields live

Fields of the outermost struct, and of those that it holds directly, are put back by their place in the stored record, so most programs change nothing. A struct
in a list has no identity. A map's key and a pointer's place look like one, but a program that moves an entry would then leave its fields behind, or give them
to another. So all three need a `state.Rest`, which moves with the value. The deploy checks for it, and the write checks again, since restored managers may
know nothing of a field. `Rest` has an exported field and no methods, because marshalling methods would be promoted to the struct that embeds it.

`Put` has to see the stored record, so it is now a conditional write. Over a store in memory it went from 1.9 to 4.1 µs, and it takes a second round trip when another
process saw the record last. An update took 3.9 µs before and after, and one with a conversion went from 7.7 to 4.3 µs (`BenchmarkOperations`, one run each on a busy host).
**A wrong guess:** `Put` first shared `Update`'s rule that an unchanged value is only read. Two tests then showed a replaced job and a replaced version being told
that their writes had succeeded. `Put` always writes.

## When the schema switches

A switch by the clock, when the window closes, would need every process to have heard of it before the sweep could end. So a version's schema is fixed when it is
admitted, and the version floor fences those that write an older one. The cost is a second deploy. A record never goes back, so the version before can update what
the new one wrote. A rollback can adopt processes that write under its number before they have its policy, so it takes over theirs.

A two-way conversion is checked in the sweep too. Otherwise `From(up, down)` with an `up` that drops a field would erase it at the second deploy, with nobody asked.

## Erasing

| Option | Result |
| --- | --- |
| A command that changes the serving version's policy | A process that has not heard yet can write the field back from a `Rest` in its memory, after the sweep. |
| A deploy whose version strips the field from every record that it meets | While it drains, it would strip the next version's new field of that name. |
| A deploy, and each record names the latest erasure that its writer knew | Chosen. A reader applies only the later ones, so an erased value also stays gone in a record from an older backup. |

An erasure was first named by its version. A store that is restored into a new cluster has higher ones than any that cluster gives, so it is now named by the clock.
To refuse every returning name would have refused the commonest sequence: add a field, roll back, mend, deploy. So only a deploy marks a field as removed.

## What the earlier releases stored

Only the old merge can read a record that the old version wrote after the new one, and it needs the program's `previous`. So the build of v0.6.0 sweeps, and a later
library is refused until it has. While such a build can be rolled back to, records are written with its hash, in its format. The managers keep their rules for these
builds, 330 lines that go when v0.6.0 is refused. So the product has not shrunk: `table` went from 3,156 to 2,989 lines, and `schema` from 779 to 1,468.
In v0.9.0 those rules went, and [the library merges such records](earlier-releases.md).

## Tests

`TestNothingIsLostOrMisreadOverRandomHistories` drives the real catalog and records through 150 seeded histories, with 2,076 deploys, 860 rollbacks, 778 refusals,
124 erasures, 107 sweeps and 6,050 writes by up to three versions. A model knows what each number in each record was last set to. Of ten faults that were put
into the code on purpose, it found eight. The unit tests found all ten. The files in `table/testdata` were written by v0.4.0, v0.5.0 and v0.6.0 themselves.

The tests of the merge went with it. Each outside case that passed `previous` no longer compiles, and its scenario is in these tests:

| Scenario | Test |
| --- | --- |
| An old write drops a list's elements, or a field of a map's entries | `TestAnElementOrEntryThatDownLeavesOutIsRefused`, `TestAFieldGoesWhereverAnOldWriteMovesItsStruct` |
| An export mixes schemas, or fails for an empty table | `TestExportAndRecordNameEachSchema` |
| A large record cannot be written during a change or after its rollback | `TestALargeRecordCanBeWrittenDuringATwoWayChange`, `TestALargeRecordCanBeReplacedAfterARollback` |
| A field is removed, rolled back or added again while an old request runs | `TestAFieldThatIsAddedAgainOutlivesOldRequestsAndRollbacks`, `TestTheVersionThatErasedAFieldCarriesItsSuccessor` |
| A removed field's value returns | `TestARemovedFieldReturnsOnlyIfItIsAskedFor` |
| Restored or older managers erase a field | `TestRestoredManagersEraseNoFieldThatTheyDoNotKnow` |
| A second change inside the window loses a field | `TestASecondChangeInTheWindowLosesNothing` |
| A one-way change ends a window unasked | `TestATwoWayConversionNeverLosesWhatIsStored` |
| One bad record makes a sweep endless | `TestASweepThatMeetsABadRecordSaysSoAndRests` |
| A process declares other tables than `deploy` saw | The tests of `Program.CheckAgainst` |
| Released data opens, from a backup inside a window | `TestRecordsInTwoFormsOpenWhole`, `TestUpgradeOpensABackupFromInsideAWindow` |
