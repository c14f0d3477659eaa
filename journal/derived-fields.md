# A derived field is the program's to keep

**The problem.** A new build adds `Total`, which it computes from `N`. The old version changes `N` during the rollout, or after a rollback, and carries `Total` unchanged. The record then has a stale total, and an index on it
lists the record in the stale group. A model reviewing the known issues showed that, and noted that the manual advised such fields for indexes with no warning.

**The contract.** A write changes only the fields that its version declares. It is the same as a SQL column that an older program does not set. No mechanism was added.

**The reason.** Take two programs that add `Total` beside `N`. In one it is always 100 times `N`. In the other it is the price that was agreed at the first order, and must survive later changes. Both declare the same types,
make the same calls and store the same bytes, and the same old version writes the same `N`. One needs the field to change, and the other needs it kept. The formula is only in the new build's code, which the old version does not have.

| Rule | The correct program that it breaks |
| --- | --- |
| Refuse an old write to a record with an undeclared field | Every program that adds a field, in each rollout and after each rollback |
| Clear the undeclared fields | The same programs, which lose data |
| Mark the record, so that the new version refuses to read it | The one with the agreed price |
| Infer the formula from what the new version writes | An earlier merge [did that](one-form.md), and had 26 bug files. No set of trials finds what a function means. |
| Let the program declare the formula | None, but a program that does not use it is as it was. It can already compute the value as it reads. |

The manual now says so where it mentions such a field, and gives the three steps by which to store one. `TestAWriteLeavesAFieldThatItsVersionLacksEvenIfThatIsDerived` tests the contract, the index and the remedy.
