# Raising formats during an upgrade, and refusing a65e469

**The problem.** Release 24081e0 added keys and fields to the managers' state and left its format at 1, so that a65e469's managers could share
the log during an upgrade. An outside check then started a65e469's managers on the newer state. They opened it and silently dropped
those parts, and a field of a record that should have been kept was later lost.

**Why the number cannot simply be raised.** During an upgrade old and new replicas share one log, and any of them may lead next.

| Option | Result |
| --- | --- |
| Keep the number, and add only optional parts | The fault above. Nothing stops an old reader, however long after the upgrade it starts. |
| Write the new format from the first upgraded leader | Both old followers stop at its first command, so the group loses its majority. Not built. |
| Keep commands at 1, and raise only the values | Old followers keep up, but each exits when it is elected. If the one upgraded manager fails, nobody can lead. Not built. |
| Let an upgraded replica lead only once upgraded ones are a majority | It needs a new rule in elections, and lowers availability meanwhile. Not built. |
| Raise the format when every member of the group is upgraded | Chosen. Until then nothing new is written, so a member can also go back. |

Members give their release when they connect. The leading manager raises the log's format when it has heard this release from every manager.
It tells a shard to raise its own when each of that shard's servers has answered with this release, which also covers PostgreSQL, whose servers
do not know one another. The cost is that a member which is dead for good holds its group at the old format until it is replaced.

## Every stored format

| Format | Parts gained since a65e469 | Now |
| --- | --- | --- |
| The managers' commands and values, and so their snapshots | Past schemas, the standby, verdicts, the list of machines, and more | 2, once every manager is upgraded |
| A shard's rows, on either engine, and the embedded engine's commands | The seal, a held restore, generations of the map | 2, once every server of the shard is upgraded |
| Backups of the managers and of the store | What their contents gained | 2. Both have the layout of 1, which is still read. |
| The ledger's entries | See [replays](replays.md) | |
| A table's record | The stamp | Still 1. A stamp is written for the sake of the older build, and builds of 24081e0 refuse any other number. The builds that ignore a stamp are refused instead. |
| The seal | It is new, and a65e469 never reads its row | Still 1, since managers of both releases read it. One that cannot be read costs only a survey. |
| Log segments, checkpoints, the framing of snapshots, member files | None | Still 1 |

An old replica does not refuse a raised disk as it opens it. It stops at the first command that it replays or receives, and a manager also
stops if it is elected. An old store server that is elected in an idle shard before it has seen a command fails every operation, and names the format.

## Telling a65e469 from 24081e0

Neither release gives its name when it connects, so each service uses something that only one of them sends.

| Who | Is of a65e469 if |
| --- | --- |
| A replica, to its group | Its envelopes lack the flag that 24081e0 always sets |
| A node, to the managers | Its status lacks `Adopts` |
| A manager, to a node | It does not have the countdown operation |
| A store server | It sets `Guesses` in its description, or does not have the operation to inspect a shard |
| A build | Its description lacks `Adoptable` |

With those refused, these went: orders without patches, holders that do not follow recalls, asking the leader for a countdown that a follower
refused, followers that cannot relay, the wider window for uploads on a narrow stream, descriptions without a group, processes without a proxy
to the store, gateways without statuses in the judge's record, and nodes that cannot adopt a standby.

A build of a65e469 that still serves is not stopped by the managers, since nodes of 24081e0 run it safely. `status` reports it from the first
upgraded leader on, which is before any node is upgraded.

## False alarms

The managers ask each shard once a second, and a shard that was electing a leader just then was reported as silent. `status` now reports a
silence only after 2 s. A replica that had just started advised `recover` for the peers that it had not heard yet. It now gives that advice only
after 10 s without a leader, and for a member that has been silent as long. `TestUpgradeUnderLoad` reads the status five times a second, and fails at either alarm.

## v0.7.0: one check in the greeting

Members of v0.6.0 give their release when they connect, and all before them give none. So one check at each end of the greeting now refuses both
older releases, and the table above of ways to tell them apart is gone. With it went the managers' guards for builds of v0.5.0: asking a binary
which settings it knows, reading every key after a restore, and telling gateways which builds are kept. That was about 650 lines of the product.

The managers' state, the shards' rows and both backups are at format 3. A store's backup now begins with a shard's seal, for the tables' fields.
Its pages carry each row's parts, such as an intent. A [continuous backup](continuous-backup.md) is new, and starts at format 3 too.
Two things that v0.6.0 checks must still be sent, though they now say
nothing: `Program.Adoptable`, and a flag in each envelope.

One guard stays. A store may still hold keys of v0.5.0, which are bound to no `CallerHeader`, if its disks come straight from that release or it left
it less than a day ago. The managers date those keys as they raise the format, and a change of the header waits until they have expired.

The upgrade tests caught two slips: the managers' backup had been left at format 2, and a replica no longer said why it refused a peer.
