# Never guess what a type's own bytes mean

**The problem.** [The check on hidden bytes](hidden-bytes.md) compared the content of anything that looked like JSON, CBOR or gob, and took a permutation for the same map. Each was a guess that let a write through.
Strings with their lengths passed for gob, and lost a zip code. A later build's order passed for a map's.

**The rule.** A build understands some stored bytes in three cases only.

1. The type's `Understands` or the table's `TrustMethods` says so. Behind a later build, [trust goes less far](trusted-bytes.md).
2. The build writes them all back, in their order, and the type's bytes do not vary. In JSON it may add members.
3. The type's bytes vary, and no other binary has ever stored that type in the table.

## What was judged by it

| Mechanism | What became of it |
| --- | --- |
| The parsers of gob and of CBOR, and permutations | Deleted. |
| JSON by content | It ignored the order of members, repeated members and nulls, and a later build can give each a meaning. Now every stored member must come back in its place. To delete it all would have refused the commonest change, a new field. |
| The deploy's check on orders, which compared Go layouts | Deleted, with the editions in the history. It guessed that equal fields mean equal methods. It had also changed the type of `Editions`, so that the description of a build of v0.9.0 could not be read. |
| The guard against builds of v0.8.0 | Kept, since those builds still run and check nothing. It no longer guesses whether a type has changed, so a return to such a build always needs the operator's word. |

## Bytes that vary

A small map comes back in the same order seven times in eight. So equal bytes prove nothing, and to refuse only unequal ones fails at random.

| Option | Result |
| --- | --- |
| Always ask for the declaration | It is the simplest, but refuses a program's first build, which can lose nothing. |
| Let a process trust the bytes that it wrote itself | A write would fail or not by the process that got it. |
| Store the writer with each value | It needs a record format that builds of v0.9.0 could not read. |
| **The catalog says which types only this binary has stored** | Chosen. The description carries a hash of the binary, so a change of settings keeps that standing. A restore or a copy ends it. |

The old version loses the standing at the next cut, unless every version after it has its binary. Its policy may say so late, so it also goes by the lease that ends at the cut.

A type counts as varying if it holds a map or an interface and does not write JSON, if its zero varies, or if package gob reads its zero. That is a guess too, but it only ever asks for a declaration.
`deploy` names the same types, except in a task's argument. Methods that make a map of a list show none of those signs, so a write also marshals a changed value up to 200 times, within 32 KiB, and the process remembers a type that has varied.

**The cost.** A type that sorts its map needs a declaration that it could do without. A write that changes an undeclared value with a list or a map in it pays for the samples. A first build that declared nothing cannot change such values after a rollback to it, and its own deploy warns of that.

**What is left.** An undeclared value of many kilobytes, whose methods make a small map of a list, gets few samples. It can match by chance until the process has once seen it vary.
And a first build takes the lines that `import` gives it for its own, though another build may have exported them. Each has an expected-failure test.

## What no rule can end

In each of these a right program and a wrong one give the runtime the same calls, with the same Go values. The type's methods have left no trace of the hidden bytes in the value, and Go gives a value no identity.

| What happens | The right program that does the same | Test |
| --- | --- | --- |
| A new element with a value equal to a removed one's gets its hidden bytes. | One that renames the element, or moves the value to a new element. Both must keep the bytes. | `TestAnEqualValueInANewElementIsTakenForTheOneThatWasRead` |
| A record that is read, deleted and put again loses them. | One that means to replace the record. That is the documented way out of a refused write. | `TestARecordThatIsDeletedAndPutAgainHasWhatItsVersionRead` |
| A copy under another key lacks them. | One that builds an equal value for another customer, who must not get the first one's zip code. | `TestACopyUnderAnotherKeyHasWhatItsVersionRead` |

The runtime could refuse both programs of a row. After a rollback that would stop every edit of such an element, every replacement of such a record, and every write after such a read, with no call left by which the right program could say what it means.
A mark in the element's `Rest` was considered for the first row. It would reach only elements that have one, and would make equal values unequal. A type can end all three itself, by keeping the bytes that it does not read.
