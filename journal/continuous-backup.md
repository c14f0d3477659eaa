# A continuous backup, and restores to one instant

**The problem.** At 9901795 a lost store lost all since its last full backup, which in one try was 1,382 paid bookings. The file then came back through the
log at 38,000 to 48,000 records a second, one shard at a time.

## Choices

Only the last option of each row was built.

| question | options |
| --- | --- |
| Where the changes come from | A hook in the leader's commit loses whatever a dying leader had not shipped. **The Raft log** is on every replica already. A row says how far the backup has come, so a new leader goes on from there, and followers keep the log until then. |
| Who knows the target | With a flag on each server, a spare that lacks it ends the backup when it first leads. In a shard's row, the keys would be in the backup itself. **The managers repeat the plan to every server each second.** |
| Where a restore builds the shards | On the servers it would scale with their number, but needs a second protocol to refuse a damaged backup before any shard changes. **In the command,** the same code also verifies a backup and copies a table. So one host's disk and link bound a restore. |
| How the files enter a group | An entry that says "ingest these files" stops a replica that lacks them. **The servers set their state aside, and found a new group,** as replaced servers and restored managers already did. |

Each command names the state that it follows. A replay therefore proves that no command is missing, without trusting the objects' names.

The file of `backup store` stays, so there are two mechanisms. A PostgreSQL shard has neither files nor a log of ours, and a server of v0.6.0 can give only pages.
They share the marks, the generation, and the code that loads records into another shard.

## Roofline

Five million records of 100 random bytes are about 650 MB. A restore writes them four times: once to the scratch directory, and once on each replica. Here all four
share one disk, which wrote 733 MB/s, so the least is 3.5 s. Building tables took 0.6 s of a core for a million records. The backup itself writes the log's
bytes once more, and compresses and hashes them.

## Measured

    go run ./internal/store/storeload -cpus 24-27 -fill 5000000 -size 100 -rate 25000 -duration 60s -backup

Three replicas shared four cores, and the load and the restore had four more. The target was a directory on the replicas' disk. The host was shared, with a load of
20 to 120, so a p99 is a rough figure. Each p99 is the range of the 5 s periods, leaving out those just after the filling. The load added about 700,000 keys.

| | write p99 ms, before | during the first base | with only the log | the base took | the restore took |
| --- | --- | --- | --- | --- | --- |
| Rests between files; one writer of tables | 6.2 to 9.9 | 8.4 to 12.9 | 6.7 to 7.3 | 13.2 s | 14.9 s |
| Rests within files; three writers | 9.2 to 13.5 | 15.7 to 19.3 | 11.9 to 23.9 | 14.6 s | 17.1 s |
| The same, on a busier host | 23 to 51 | 23 to 633 | 16 to 220 | 20.7 s | 14.3 s |

The first run lasted 50 s. No write failed in any. **These runs do not show that p99 stays within 1.5 times during a base,** nor that either change gained anything.
The third had one stall of 0.65 s near the end of its base, and I do not know whether the base or the host's other work caused it.

The second restore spent 4.1 s fetching, 4.5 s restarting the servers, 5.1 s sending rows to the founder, and 3.2 s while the followers copied its files. The restart does not
grow with the data: much of it is a leader that waits to hand over to servers that are stopping too. **The goal of 500,000 records a second is missed:** these are
340,000 to 400,000, or 460,000 to 540,000 without the restart. The three steps run one after another, and overlapping them is the next gain.

The age of the last restorable instant was sampled on real processes, with two shards, SeaweedFS and 650 keyed requests a second. It was at most 1.04 s in a
steady state, while each member of one shard was killed, and while a shard was added. It was 1.13 s during a `replace`, and 1.82 s while each member of the other was
paused. Wiping every store disk then lost the last 0.9 s.

## Wrong guesses

- I dated a base by its rows' instant. A recovered shard's rows are old, so its first base would have stood for the very time whose writes it had lost, in place of
  the chain that had them. A base is now dated no earlier than when it was taken.
- I loaded the later keys of all shards side by side, with the last to arrive winning. After a move, the old shard's "released" could have replaced the new one's
  "settled", and the key would have run again. The youngest now wins. Both were found by reading.
- I expected a claim from after the instant to read as `unknown` at once. It reads as running until its request's time is up, as after any crash.
