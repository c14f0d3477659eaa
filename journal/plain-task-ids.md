# Deriving a task's ID only from plain data

**The problem.** A task that another sends gets an ID from its argument. v0.9.0 accepted any argument, and guessed at those that marshal themselves: by their bytes if 200 samples agreed, and otherwise by their memory.
Testers found [one refund with two IDs](bugs/gob-argument-changes-task-id.md), [two orders with one](bugs/different-arguments-share-task-id.md), and [a walk that never ended](bugs/task-id-of-linked-value-never-ends.md).

**The rule.** The form covers the value of plain data. A type that marshals itself counts by its bytes only if it is a time, a `big.Int`, a well-known identifier or decimal, or from `net/netip` or `net/url`.
Any other makes a task's `Send` fail, whether the value is set or not, so that the first test shows it.

**A wrong turn.** The first form also told nil from empty, 0 from -0, and one instant in two zones, since a task can. That [changed IDs at the rebuild](bugs/rebuild-changes-task-id.md), and would have in a retry on a machine with another zone.
It gained little, since an attempt that sends two such tasks is already refused until it names them. It was undone before any release.

## The fields in a Rest

CBOR does not say whether 3 is an `int` or a `uint`, whether a map is a struct, or whether `false` is a zero or a pointer to one. The form depends on all three.

| Option | Result |
| --- | --- |
| A second form, from the stored bytes, for structs with a `Rest` | It changes those IDs, and again when a struct gains a `Rest`. It also cannot be exact: a missing field must equal both `null` and `0`, so a nil pointer would equal a pointer to 0 |
| Leave zero fields out of a stored argument | Exact for arguments, but a `Rest` may come from a record, or from v0.9.0 |
| Refuse a `Rest` that holds anything like a zero | Exact, but a nested struct with an empty string is ordinary |
| The managers describe the fields that a build lacks | Chosen. They already keep that history. The build makes a type from the description, decodes the field, and uses the one form |

A field that is not described, is recursive or marshals itself is refused. The build that declares such a marshalled field refuses it too, unless its type is a well-known one.

**Replaced test.** `TestATasksIDDependsOnlyOnWhatItsArgumentSays` required stable IDs for gob, protobuf and salted values. It now requires the refusals.
The outside case `gob-argument-changes-task-id` expects the send, so it gives no verdict. A copy that accepts the refusal passes.
