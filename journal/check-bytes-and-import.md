# A check of a table's own code, vouched bytes, import and export

A model that wrote none of them checked 5aaf8df0, 1151205a, 60fb1184, 8990e72d and the changes to import, export and cursors, on real processes at 924ea278.

## What it found

Each find failed in both of its runs, and passed its control.

| Case | What happens | On v0.9.0 |
| --- | --- | --- |
| sweep-runs-beside-a-keyless-reader | One read by a module without the key makes its process fit to sweep. A conversion then spoils the encrypted field of 20 of 20 records. The manual forbids such a reader, but nothing checks for one. | It fails too. |
| trusted-type-loses-field-in-rollout | After a rollback, a write of another field drops what a later build added to a gob type with `TrustMethods`, in 20 of 20 records. That is the stated cost of 8990e72d, but `deploy` now recommends the option for such types. | It passes. |
| first-build-refuses-writes-in-restart | `deploy --again` of a program's only binary refuses the writes of an undeclared gob type that are under way at the cut. They can be retried. | It passes. |
| gob-task-refuses-every-deploy | A task with a gob argument has the next binary refused, though no write changes an argument. | It passes. |

In one run, an import of 11,970 new records beside a deploy called 1,194 of them unchanged, probably because it repeated a batch. All were stored.

## What held

One program stored UUIDs, decimals, two kinds of enum, protobuf, gob, addresses and times with zones, with its modules apart on three nodes. It ran twice, once from a build of v0.9.0.

- It deployed, erased fields in lists and maps, converted and swept, and filled indexes by an enum, a UUID and a string. Its lists were whole, with cursors passed between two gateways.
- A `Check` or a job was enough to make a process fit. A table that nothing used waited with its notice and refused an import, until one read ended that.
- An export made under the v0.9.0 build loaded as unchanged, and an export, an import and another export gave the same lines.
- Imports of 11,970 lines finished beside a deploy, and with a node paused for eight seconds.
- Of about 5,900 concurrent writes, one had an unknown outcome, in a run that killed one node and paused another. None of the others failed.
- Ten earlier cases of these fixes passed, among them both for a rotated key and the one for a full store's cursor.

## The tests that were replaced

| Test | Verdict |
| --- | --- |
| The port of erased-field-survives-in-removed-struct | Accepted. It passes now, and fails on v0.7.0, which has the bug, just as the original does. Its count from `export` may now miss an erased value, so it rests on the program's read under the reused name. |
| The scenario that reads the store itself, and the tests of cursors | By reading, they are at least as strict. |
| The successors in fidelity_test.go, and TestAValueThatHoldsAMapIsNeverRefusedAtRandom | By reading, they are stricter on loss, and rightly expect the new refusals. |
| TestABuildOfV08SharesNoMarshalledTypeUnasked | By reading, it refuses more returns. It has lost the row for a revival, and the step that joined the history as a restore does. |
| The encoding "cbor" with `Understands` | It follows the new rule, and no longer covers an undeclared CBOR type. |
| TestOnlyTrustedMethodsDropBytes | It is weaker. It now requires the loss that trusted-type-loses-field-in-rollout shows. |
| The case removed-field-is-never-swept | It was not run. As its fixer says, it needs a port that does not go by `record`. |

## What it did not try

It did not try managers or stores of v0.9.0 beside new ones, a module that the placer moves in the middle of a sweep, the sweep of tasks' arguments, an import that is killed, malformed files, the notes on shortened lists or the audit log.
It did not compare the deleted orders_test.go with its successor, and ran neither the Go tests nor the race detector.
