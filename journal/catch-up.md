# Catching up with a large state

**Problem.** An empty replica got the state as a stream of records, and then the log from the leader's memory, which kept 128 MiB. If the copy
outlasted that, the leader sent another, for ever. A broken stream also began again. Meanwhile the replica passed for healthy, because its copy held
its own admission; [health](replica-health.md) covers that half.

## The roofline

With a state of S bytes, a link of L bytes a second and a log that grows by W, nothing can catch up in less than S / (L − W). While the state is
copied, S × W / L of log piles up, which is less than S whenever the link is faster than the writes. So a log as large as the state is always enough,
and only a disk can hold it.

## Options

| for the log | |
| --- | --- |
| More memory | It moves the limit, and the leader's memory was already over its stated bound with a dead follower |
| The follower spools the log during its copy | It spares the leader's disk, but a break that outlasts the leader's memory leaves a gap, so the copy could not resume |
| Rounds of copying only the files that changed | It converges only if the link outruns the compactions, which wrote 3 to 5 times what the log did |
| **Kept:** every replica keeps its log files while a member needs them, and the leader reads them back | Raft's own probing and flow control do the rest. It also serves followers of v0.6.0, and spares a rebooted one any copy |

Raft's `Storage` must answer at once, and the core has no disk. Reading its source showed that `Entries` may return nothing: Raft then sends an
empty append, as it does when a follower's window is full. The core asks for the read as work, and pokes Raft when it ends. The library's comment
promises at least one entry, so `TestRuleOldLogIsReadBack` and the simulation are what would notice a change.

| for the state | |
| --- | --- |
| Records, resumed at a key | The leader decodes and the follower encodes every record, and an open iterator must outlive the break |
| Files, ingested into the open database | Pebble refuses tables whose keys have sequence numbers |
| Files, rewritten at the follower for ingestion | The follower needs room for the state twice, and still touches every record |
| **Kept:** the files of a Pebble checkpoint, opened in place of the old database | Readers must pin the database, which changed `Group.State` |

The follower pulls the files, and the leader only invites it to. So a copy goes on after the follower's restart, and from its first source after a
change of leader. Followers learn from heartbeats how much log to keep for that. A copy is then older than the invitation with which it is
installed, which is safe only if the inviter holds all of it: `Envelope.Admits` has the rule.

At first a source that was short of room dropped every copy. Reading the code again showed that a full shard could then never move to larger disks. A copy is
made of hard links, so it now counts only for the files that the state no longer has.

Copying files would copy damage too, where a scan would have met it. So the source checks each table's checksums first.

## Measurements

Five million records, three servers and the load on 4 cores of a busy host, one run each. The tail latencies of that host are too noisy to
compare, so whether a copy is felt at p99 is not measured.

| | v0.6.0 | now | roofline |
| --- | --- | --- | --- |
| A free link, 8,300 writes/s, 630 MiB | 7 s | 4 s | not measured |
| 100 Mbit/s, 20,000 writes/s, 680 MiB | Never: after two copies it was 19,000 entries behind, and falling back | 117 s | 99 s, at 11.3 MiB/s less 4.5 |

With eight million records on 120 Mbit/s, at the same rate, it caught up in 100 s and stayed within 12 entries for the next two minutes.

The host was busier during the run of v0.6.0, which carried 16,000 to 20,000 writes a second. In a shard of both releases, under load, an empty replica of
each caught up from a leader of the other.

On the slow link the copy itself filled the link. The 18 s were lost while the log was replayed, where we did not look further.

## From the disk back to memory

On 600 real machines a zone returned after 60 s, with about 10,000 writes/s on each of 24 shards. Its replicas replayed that minute in 4 to 11 s, but 17 of them
then stayed behind until the traffic ended, 35 s after the return. Leaders' loads rose from 0.5 to 0.9.

A leader kept of each read only the entries that had left memory when the read began. More left during the read, so the follower needed another, and trailed by the
16 MiB that memory holds. Each read parsed a whole file, for 30 ms, to gain some 45 entries. The leader now keeps all that was applied when the read began, which is as safe.

| One shard, 10,000 writes/s, a server killed for 16 s | before | after |
| --- | --- | --- |
| Reads of a log file in the 20 s after its restart | 611 | 4 |
| It is healthy after | not in those 20 s | under 1 s |
| Cores of the three servers, from 4 s after | 2.6 to 2.9 | 1.7 to 2.0 |

That is one run each on 6 cores of a shared host, with `storeload -size 400` changed to restart the killed server. Real machines and the rig have not been measured again.
At 40,000 writes/s the old code got out of the loop by itself, probably when a pause in applying outlasted a read.

**Wrong guesses** were Raft's window, small messages, the deferring of appends and the choice of the prompt follower. None had to change.

## What is left

- If the source of a copy dies or restarts, the copy begins again from the leader, since replicas' files differ.
- A replica that restarts drops the log that it kept for others, as it would not fit in memory. That matters only if it then leads.
- A leader of v0.6.0 still drops its log after 128 MiB.
