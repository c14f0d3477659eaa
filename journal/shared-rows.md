# The store's formats, agreed before three features used them

**The problem.** Transactions, continuous backup and moves of large slots each need new rows, and each must carry the others'. Built apart, a move would drop
an intent, and a restore would cut a transaction in half. These rules came first. They are all part of row format 3, so nothing new is written until every
server of the shard runs v0.7.0, and until then each feature is refused by name.

## 1. Whatever belongs to a key is a row under `r space slot name`

Intents, holds, counters, decisions, tasks and index entries are records in spaces of the runtime's own, or trailing parts of a record's row. None gets a tag
of its own. So a move, a backup and a restore copy the rows of a slot as bytes, in every space, and never need to know what one means. A row with no revision,
such as the intent of an insert, travels like any other.

A shard may keep other rows to find its work quickly, as it does with alarms. It must be able to make them again from a slot's rows when the slot arrives.
The front of a [queue of tasks](tasks.md) is an ordinary record in the queue's slot instead, and so travels with it.

## 2. Keys share a slot through a pinned space

`kv.Slot` hashes the whole name, and a program's key may be any bytes. So no syntax inside a name, such as the braces of Redis, can be reserved without moving
keys that are already stored. A space whose name begins with `@` is *pinned* instead: the first two bytes of each name are its slot. No table can have such a name.

## 3. New rows are portable

A shard's clock is slow on purpose, stops between leaders, and differs between shards. A row that names a time on it, an alarm or a tail must be encoded
again when it moves. Only the rows that act as leases do so: the ledger's, the jobs' and a transaction's pending row. Traffic bounds their number, and the
store's age does not. Every other row can be copied as it is. A table's expiry and a task's due time are therefore dates on the wall clock, inside the row.

The new parts of a record's row follow its generation, each as a number that names the part and then its bytes. Part 1 is the date of expiry, and part 2 an intent.
A reader refuses a number that it does not know.

## 4. Each commit has an instant

The head row holds the shard's *instant*, a hybrid logical clock in microseconds. A commit's instant is above the last, at least the wall clock, and above
the instant that any of its requests names. Each answer gives the instant of the state that it saw. A client names the highest that it has seen, and so does a
shard that writes to another. So an intent comes before its decision, that before each resolution, and those before the decision's deletion, whatever the
clocks say. A slot's release comes before its grant in the same way. The commits up to one instant, on every shard, are then a state in which the store could have crashed.

An instant never falls, so the wall clock here is not the leader's own. It is a time that a majority of the shard's servers have reached, and a shard of
fewer than three borrows servers from the others. One host whose clock is a year ahead is outvoted. Clients never use their own clocks.

The other way to a consistent cut is to hold all shards' writes for a moment, as a full backup does. Once a second that would show in p99, and one shard
that is down would stop the others' backups. It was not built.

## 5. Only the log changes a shard's rows

A copy of a shard's files, and the changes after it, must be the whole shard. So a move or an expiry changes rows only by an entry in the log. An entry
may delete ranges. A restore replaces the files as a whole, and begins a generation and a new chain of backups.

## 6. The map can list its slots

Without a list, a map gives each shard the slots that it always has. With one, it can give any slot to any shard. A removed shard keeps its number, with
no slots and no servers, since a shard's identity is its number.
