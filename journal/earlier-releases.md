# Running nothing older than the last release, and opening all that it stored

**The problem.** v0.8.0 still ran builds of v0.6.0 and v0.7.0. That kept a known wrong answer open, since a host that went back to a snapshot with the
binary of v0.7.0 [served such a build from old rows](bugs/snapshot-with-old-binary-serves.md). It also kept about 330 lines of rules in the catalog. The builds
could not simply be refused, because only one of v0.6.0 could merge a record that had [two forms](one-form.md#what-the-earlier-releases-stored).

**The rule.** Members and builds of v0.7.0 and older are refused by name. A program that is rebuilt with today's library opens all that they stored.

## Merging two forms

When the old version wrote after the new one, the record has a current old form and a stale new one. v0.4.0 and v0.5.0 read it as `up(old, &stale)`.
v0.6.0 did the same, and then put back by inference any part that `up` had lost. Only the chosen option was built.

| Option | Result |
| --- | --- |
| Keep the merge of v0.6.0 in the library | It has about 800 lines, and calls the program's functions with made-up values. It was removed for its bugs. |
| Merge with no help, by comparing `up(old)` with `up(down(stale))` | It must guess which elements of a list correspond, and whether a derived field should follow. |
| An offline command | It has no access to the program's types or its conversion. |
| The program gives its old `up` to `state.Merge` | Chosen. It has 173 lines, and the function needs no change. |

A merged schema has no number, and is known only by its hash. Most programs of v0.6.0 had the number 0 for both types, and `From` needs a rising one, which would
change the hash. The merge is one step before the ordinary read, and gives a value in the table's oldest numbered schema. So erasures, later conversions and indexes need no new case.

v0.6.0 stored a *base* in just those records for which `up` did not give the new form back, and inferred only there. So the merge checks that `up(base, &stale)`
equals the stale form, and otherwise fails with the field's name. A rebuilt program therefore reads what the old build read, or is told what to mend.
`testdata/v0.6.0-merges.json` was written by v0.6.0 itself, which read 350 JPY from both of its records.

**A wrong guess:** the catalog seemed to know which stale forms exist, and a first draft completed it from the history of conversions. Managers that are restored from
before a change [know of none](bugs/restored-managers-drop-unknown-form.md). Now every table that has hashed records is read once, and that history is deleted.

A build of v0.8.0 that managers of v0.8.0 told to write hashed records goes on doing so, since a version's use of a table is fixed. No later version is told to.

## Refusing the upgrade in time

An upgrade that goes one member at a time would take the service from an old build step by step. So the first member must refuse, and leave its disk to the old binary.

| Option | Result |
| --- | --- |
| Ask the leader of v0.8.0 | No call of that release names a build's library, and a cluster with one manager has no leader left to ask. |
| Join the group, and exit once the state has been seen | The disk has changed by then, and the member may have led. |
| A manager reads a copy of its own disk, in memory | Chosen. The disk may be behind, so the manual says to let a manager catch up first. Each later manager checks again. |

A manager refuses only while it reaches some member of an earlier release. That tells a running cluster from a stopped one with no flag, and the stopped one has no service to lose.

Store servers and nodes have no record of the builds, and v0.8.0 has no call by which they could learn them. So they start only once some manager runs v0.9.0, or none answers.
The manual had always put the managers first. The check costs one greeting, and up to 2 s if no manager answers or refuses. It comes before the server listens.
Otherwise three empty managers that start together would each wait for the others' greetings.

### How far back rollbacks reach

| Builds that hold up the upgrade | What the operator must do |
| --- | --- |
| All eight that the managers keep | Eight deploys, always. |
| The last two | One `deploy --again`. But a rollback passes over a build that equals the serving one, so it would still aim at the old build, and be refused in an incident. |
| Those that run or are to start, and the one that `rollback` would choose | Chosen. Two different builds, which a team that ships has anyway. The refusal also counts the repeats of `deploy --again` that would do. |

## Replaced tests and cases

| Before | Now |
| --- | --- |
| The catalog's tests used builds of v0.6.0, and tested their rules for writing, reversals and sweeps | Those of general rules use numbered schemas, with the same 1,000 seeds. The others went with the rules, and `hashed_test.go` tests the opening of such catalogs. |
| `TestRecordsInTwoFormsOpenWholeOnceTheirOwnBuildHasSweptThem` began from swept records | `TestRecordsInTwoFormsOpenWhole` begins from the unswept ones, and expects the same values. |
| The tests of upgrades ran builds of v0.6.0 and v0.7.0 on new servers | They require the refusal, deploy the rebuilt program and check the same counters. They also check a phone number that only the older form of a record has. |
| `TestUpgradeRefusesRetiredMembers` expected a new member among old ones to run and log | It expects that member to exit with its directory unchanged. Old members that return are still named. |
| `TestUpgradeIsNotUndoneByAnOldSpareOrBySnapshots` waited for any commit to be known | Managers of v0.8.0 know of commits too, so it waits for one that the snapshots lack. |
| Tests that a build of v0.6.0 bars the move of a slot, that one of v0.7.0 bars an erasure, that a server of v0.7.0 bars `task retry`, and that a client may name no shard | Deleted, since such builds and members are refused. |

Five outside cases ran an old build or member beside this release: `released-data-opens`, `earlier-release-data-opens`, `last-release-data-opens`, `v0.7-data-opens` and
`old-answer-goes-to-stranger`. Copies of the first four deploy the rebuilt program instead, with no `--allow-breaking`, and check the same records, answers, indexes and tasks.
They also require that `status` names the old release. The copy of the last runs a node and a build of v0.8.0. All five copies pass, and so does `v0.8-data-opens`, which needs no change.

A model that wrote none of this tested it on real processes, and found no record lost or misread, and no request that a refused upgrade failed. It also found the replaced tests as strict for
what still runs. After a restore of hashed records under a later build, two messages gave advice that could not be followed, and both were corrected.
