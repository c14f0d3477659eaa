# A write keeps what its version cannot see, or is refused

**The problem.** [A record has one form](one-form.md), and a version carries the fields that it does not declare. Two kinds of stored bytes escaped that. A type with its own marshalling methods was
marshalled afresh by every write, so an `Update` of another field dropped what a later build had put inside it. And a struct that the program built anew had an empty `Rest`.
A model reviewing the known issues showed both on real processes, in a plain deploy.

**The rule.** Before a write, the stored value and its successor are compared. Each holder of hidden bytes is kept, or is removed, or the write is refused. It counts as removed only if the
write has no new holder of its type, since a changed or rebuilt holder looks just like one that went and one that came. All writes, sweeps and conversions pass through the one function that checks this.

[A later decision](never-guess-bytes.md) has replaced the comparison of gob's and CBOR's content, and all of the section on orders. They stay here as history.

## Which bytes does a build not understand?

The runtime can only have the build read the stored bytes and write them again. The options were argued, and only the last three were built.

| Option | Result |
| --- | --- |
| Refuse unless the bytes come back the same | It is sound, but refuses for good a new build that adds a field and meets an old record. It also refuses gob, whose numbers for types differ between processes, maps in any order, and nonces. |
| Keep the bytes of an untouched value, and let any change through | It ends the case that was found, and loses the zip code as soon as the old version changes the city. |
| Flip each byte, and see whether the methods notice | It takes quadratic time, and feeds garbage to the program's code. |
| Store with each value which build wrote it | It costs every value some bytes and a new format. It does not tell a build that reverts a change from one that adds a field, since both are later. |
| Compare the content, and let the newest build replace any bytes that do not get shorter | Built first. A model that tested it deployed a revert, which dropped a bit of a set of flags. |
| The same, but only bytes that get longer | Built second. Padding hid a loss, and a revert took a longer default for a later format. |
| Compare the content, and never the length. The type says what else it understands | Chosen. `state.TrustMethods` says that a type drops bytes on purpose. |

Content means the members of JSON and CBOR and the values of gob. A prefix counted once, but "pro" is a prefix of "provisional", in JSON too. Other bytes may be a later format, a nonce or a default, and the
methods make the same calls for each. So the write is refused unless the type's method `Understands` accepts the stored bytes. `TrustMethods` alone would have done, but a type that had once gained a field would then
have had no protection for the next. An option that names the earlier encoder would have been exact, but does nothing for a nonce.

The price is that a type of the program's own format needs that method as soon as it gains a field, and one that encrypts needs it at once. A `Put` no longer replaces a value that its build cannot read.
The tests' encodings with a format number, a nonce, gob's map or compression now have the method, and their assertions are unchanged. `TestOnlyATrustedPutReplacesAFieldThatCannotBeRead` asserts the refusal, and then what it did before.

**What is refused, though it is right.** A type that stores the time in seconds, or drops old entries as it reads them, looks like one that lacks a field. It needs `TrustMethods`.
The option was first for a whole table, and had no effect in a rollback. The tester showed that a rollback was then an outage for such a type. Now it names one type, and always holds.
A draining version or a rollback at first still kept the stored bytes of an unchanged value, which [lost data under a new key](bugs/put-after-rollback-keeps-old-bytes.md).

## An order that only one build keeps

gob and protobuf write a map in any order, so the bytes that they write again are a permutation of the stored ones. I first refused those too. An `Update` of
such a value then fails at random, with no deploy at all, and such failures were once a known bug. So a permutation counts, but only if this build is seen to write that very value in several ways.
If a later build stores a list in the same bytes, as protobuf allows, the earlier build gets the same input and gives the same output as for a map. For a while this stood as a bug that could not be ended.

That was a wrong guess about where to look. No *write* can tell the two apart, but a *deploy* can: a build that keeps an order needs somewhere to keep it, so its Go type has other fields.

| Option | Result |
| --- | --- |
| Refuse every permutation | It fails at random. And a small map comes back in the same order seven times in eight, so the loss would remain. |
| Marshal each changed value 200 times, and refuse one that varies | It is sound, but costs every type with a map 200 times the work. Programs with gob would answer with an `Understands` that is always true, and lose the check on added fields, which matters far more. |
| Parse gob's types, and compare its maps as maps | It is exact for gob, and does nothing for protobuf or for a program's own format. |
| Refuse only in a version that a later one has followed | A revert is the newest version, and a rollback would be an outage. |
| **Refuse the deploy that changes such a type's fields, unless the operator says that no order is kept** | Chosen, and the only one built. It costs requests nothing, never fails at random, and holds for a revert. |

A permutation now counts only for a type that can hold a map, or whose zero is written in several ways, and exactly those types are checked by the deploy. Methods that shuffle a list of their own are refused at the write.
JSON is left out, since its lists are compared in order and its members have none. So is a type with `Understands` or `TrustMethods`, whose program has taken the matter on.
On real processes, a deploy from a set to a list was refused, went through with the flag, and rolled back with none.

The deploy was first compared with the last build only. A tester removed the field, and revived it with the other type. So each type's last edition now stays in the table's history, which backups hold too.

A build of v0.8.0 gives no edition, and at first the deploy that leaves that library was not checked. That took a missing description for an unchanged one.

| Option | Result |
| --- | --- |
| Compare the two binaries' lists of dependencies | It vouches only for a type that lies wholly in an unchanged dependency. The methods are nearly always the program's own, and a restored store has no binary. |
| Read the old type from the old binary's debugging data | It is a second way to describe a type, for one deploy in a program's life, and fails for a stripped binary. |
| Refuse every type that marshals itself | It would stop each program that stores a decimal. |
| **Refuse a type that may write a map, if records hold it and no edition describes it** | Chosen. The operator passes the flag once, and a rollback does not ask again. A new build of v0.8.0 makes the edition unknown again. |

In the other direction, a build of v0.8.0 drops an order as it drops any hidden bytes. [A wider check](bugs/previous-release-erases-field-in-marshalled-type.md) keeps it from those.

The rule takes it that a build with the very same fields has no room for a new order. One that hides ranks in the unstored values of the same map would defeat it, and we know of no reason to write that.

## What cannot be ended

**A copy under another key.** `Put(b, Get(a))` and a `Put` of an equal value that the program has built give the runtime the same Go value, since the type's methods have left no trace of the rest in it.
To refuse the first, it would have to refuse every write of an equal value after such a read. The copy drops no stored byte, since `a` keeps them until the program deletes it.
A tester pointed out that a move in one transaction does drop them, and that the rule for one record could be applied to the whole transaction. That would also refuse a right program, which deletes one record and creates another, so it was not built.
This is the contract that a write stores the value that it is given. `TestACopyUnderAnotherKeyHasWhatItsVersionRead` shows it.

## Which holder is which?

Holders are matched by their place, then by the element around them, then anywhere. An element is known by what the program sees of it, and not by its index, so a list can be sorted.
Stored values that look alike and hide different bytes match only in order, and only if none came or went. A value that equals one which was read is taken for that one. So a new element with the same city
as a removed one gets its zip code, since the same write results from renaming the element in place.

A write that removes one struct and adds another is refused while the first hides a field. A marker for "this one is new" was rejected, since two writes in a transaction say the same with no new name.
The catalog tells each version which undeclared fields are plain, so that a zero in one does not count. Otherwise every line that the new version had written would be frozen after a rollback.

## The warning

`deploy` also warns if a struct with a `Rest` gains or lacks a field, and if a marshalled type's Go fields or the length of its zero have changed. The zero's bytes were hashed at first, and a type with a time in it warned at every deploy.
To warn whenever the binary differs would be true and useless. Only the process that describes a binary marshals the zero, since the methods may expect a module to be open.

## Cost and tests

These are the least of five `Update`s over a store in memory, on a busy host. Each element has a `Rest` and a marshalled value. A table with neither does none of this work.

| Elements | Before | Now, with nothing hidden | Now, with bytes hidden in each |
| --- | --- | --- | --- |
| 10 | 0.05 ms | 0.12 ms | 0.31 ms |
| 1,000 | 4 ms | 10 ms | 38 ms |
| 20,000 | 60 ms | 150 ms | 710 ms |

`TestAWriteKeepsWhatItsVersionCannotSeeOrIsRefused` makes 27 kinds of edit to seeded records in eight encodings, by `Update` and `Put`, in and out of transactions, as a draining version, a rollback and a later build.
The record must equal a model's, and 15 of the edits may not be refused. It and nine other tests of `state` fail without the check.

Two tests were outdated. `TestNothingIsLostOrMisreadOverRandomHistories` replaced elements in one write. It now requires that a refused write did remove an element, repeats it as two writes, and checks the same model.
`TestAnUpdateThatChangesNothingStoresANewSpelling` now shows that this needs `TrustMethods`, and that the stored spelling stays without it.
