# Ordered indexes

**The problem.** A program could list a customer's bookings only by a scan of the whole table, or by a list of its own in one hot record.
An index must stay right while two versions write, of which either may lack it, and must never give part of an answer.

## Decisions

None of the alternatives below was built. The reasons come from reading the code, and are model-labelled.

**An index is declared by fields, and not by a function.** The runtime cannot tell that a function has changed, and a forgotten version number would give wrong answers.
A list of stored names is its own identity. The schema's number is part of it, since a conversion may change a field's meaning. `SameSince` lets the program say that it does not.

**The only invariant is that no entry is missing.** A reader follows each entry to its record, and lists the record where its fields put it now. A stale entry is then harmless, and four things become simple:

- The fill needs no transaction. It writes what the scan found, and any later writer writes its own entries.
- The shard expires a record without knowing of its entries.
- A range never waits for a lock. It returns locked entries too, and the read of the record does the waiting.
- A record that cannot be decoded can still be deleted.

A stale entry is deleted on the condition of its revision, by a reader that meets it, by the expiry's pass, or after a fill.
Expiring entries by their own dates would need no reads, but shards' calendars differ, so an entry could go before its record.

**Whether an index may be read is a row in the store.** The managers' orders reach a process late, so a draining version could miss the first writes of one that lacks the index.
Closing the index when that version is admitted would refuse reads for the whole warm-up, even of a deploy that is then dropped. So the new version ends the index's
*epoch* in the store before its first write to the table. A reader looks at that row beside its range, which adds no round trip. The row has 32 copies, so that no shard gets every read.
A version that has gone is refused by the floor. A build of v0.6.0 ends no epoch, so an indexed table is never stored in a form that it can read.

**Every restore begins a new epoch.** A whole backup holds a right index, but one shard's loss does not, and restored managers do not know who has written since.
The cost is that an index refuses reads after a restore for as long as a fill takes. Keeping it through a restore of the whole store is the next thing to build.

**A write that leaves the entries alone is no transaction.** It goes through the combining pipeline, whose write is conditional on the value that it was made from.
Only a write that turns out to move an entry starts one. So an `Insert` outside a transaction pays one read that it does not need.

## Checks

[The manual](details/indexes.md#speed) has the times. A seeded model drives writes, transactions, deploys, rollbacks and expiry over five definitions, and passed 300 seeds.
So did a fill beside writers and readers on a network with faults. The tests caught each of eight sabotages. One of them, a missing check of the record's group, passed
at first, and got a test of its own. A scenario on both engines adds kills, a new shard, a rollback and a lost shard, and on the embedded one a restore.
