# Giving the work after v0.9.0 a release of its own

**The problem.** About 6,600 lines were written while 420e2a13 still counted as unreleased. So they changed what v0.9.0 stores and sends under v0.9.0's own numbers.
Their upgrade tests began from v0.8.0, and could not show that. The differences were found by reading the diff of every package that encodes something.

| What had changed | What a member or build of v0.9.0 would have done | Now |
| --- | --- | --- |
| The lines of keyed tasks, the queues' stamps and the calendar's recent lag, all under row format 5 | Stored a line's commands as a record, and refused the shard's head row | Row format 6 |
| Two flags on a lock, one on a listing, and revisions in a write that needs no transaction | Refused the request as malformed, between shards too | They are sent only to a shard of format 6 |
| The chain in which a node puts a key of a copied table | **Called present records absent,** since a build reads its node's memory | The layout of v0.9.0 is back, and a test pins it. It costs a second checksum of the key |
| The judge's notes in the managers' log | Ignored them | The managers' state and its backup have format 6 |
| The description of a type that marshals itself, from a number to a struct | The new managers could not have read the old one. A tester found this one | Both forms are read |

**Builds of v0.8.0.** Members upgrade only from the last release, so those of v0.8.0 are refused. Its builds still run, since v0.9.0 promised that a cluster may have them,
and `release.OldestBuild` marks every place that serves only them. Refusing them is a change of that constant, and then a deletion.

**A wrong guess.** Moving `Previous` and `Current` seemed to be all that the gates needed. But each comparison meant one of two things: "has the features of v0.9.0", or "reads today's formats".
Those of the first kind would have switched off routing by key, copied tables, the local time zone and the names of a backup's leaderships for a v0.9.0 build or a half-upgraded group.
One of them hid behind an import under another name. Copies of requests and `import` still need a build of the current release, since their fixes are in the library.

**Replaced tests.** A cluster of v0.9.0 cannot deploy a build of v0.7.0. So the three tests of the manager's check of old builds deploy it under v0.8.0, and then stop that cluster and start it on v0.9.0.
They ask for the same refusals and counts. The tests of retired members and of old disks gained v0.8.0 and v0.9.0.
