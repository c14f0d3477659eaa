# Which PostgreSQL standby may take over, and where older files may go on

## Recording the synchronous standbys

**Problem.** PostgreSQL does not tell a standby whether it is synchronous. v0.8.0 trusted any promoted one, so [an asynchronous one lost confirmed writes](bugs/postgres-servers-serve-two-copies.md) if the server that had made them was silent.

**Rule.** The rows name the primary and its synchronous standbys, as `pg_stat_replication` shows them. A server confirms nothing unless that record is current, and each commit waits for every standby in it.
A standby that is dropped may never get the record that drops it, so nothing is confirmed until the managers have logged that commit. A promoted standby that finds its name in its own rows thus has every
confirmed commit, or lacks a logged one and stops. Any other needs the proof of all the shard's servers, or the operator's word.

| option | why not |
| --- | --- |
| Require `synchronous_standby_names` to name each standby and need them all | It refuses `*` and spares, which the manual of v0.8.0 advised, and a dead standby would stop writes until someone edits the setting. Recording what PostgreSQL has chosen needs neither |
| Wait for every standby that is connected | A standby of a standby is not visible from the primary, and a distant one would slow every write |
| Have the store servers ask the standbys who they are | A pooler or one DNS name hides them, and nothing ties such a connection to a row of `pg_stat_replication` |
| Trust a lone standby that has no name | A standby of *that* standby has the same rows, and no name either. `TestAStandbyThatWasNotRecordedDoesNotTakeOver` has the case. Such a set-up still serves, and fails over by itself if every store server runs on |
| Use the managers' usual mark for the dropped standby | After a promotion that mark advances only once the shard has taken a command, which it would refuse meanwhile. So the commit is logged beside it |

These facts were checked on PostgreSQL 15, and the tests of the engine keep checking them.

- A standby's name is the `application_name` in its `primary_conninfo`, or else its `cluster_name`, or else `walreceiver`. Both settings can be read after a promotion.
- A promotion begins a later timeline, and keeps the system identifier. A standby that is started without `standby.signal` keeps its timeline, so the primary's name is recorded too.
- A role with only `pg_read_all_stats` can read the timeline and the system identifier.
- Under `ANY`, every connected candidate shows as `quorum`, so none is known to have a given commit unless all are needed.
- A commit that is waiting returns with no warning when another standby takes the synchronous place. The engine reports it as unknown.

**Cost.** When a standby is dropped, the shard pauses for one or two reminders and a commit of the managers, and the batch that was under way is sent again. Each transaction reads four more values, in the same round trips.
The names must be distinct, which the servers can check only among the standbys that are connected to the primary.

**What a tester found.** Every server had one `cluster_name`, the standbys had their own `application_name`, and the role could not read that. A lagging standby was then started without `standby.signal`, and without a promotion.
It had the primary's name and timeline, and served without a confirmed write. Such a server shows just what a primary with an old disk shows, so this falls under the assumptions, which now say so.
Requiring `pg_read_all_settings` would not end it for servers with no names, and would show the shard's role the password for replication.

**What failed.** The first draft kept no answer of the roll call across the commit of the record. A server that had just started then called the roll and tried the record in turn, for ever.

## A standby that is started under the primary's name

I looked again for a rule that ends that case, and found that there is none. These options were argued, and not built.

| option | why not |
| --- | --- |
| Refuse while a standby has the primary's name | The primary sees only the `application_name` of those that are connected to it. It never sees a standby of a standby, or one that reads the archive |
| Ask each host of the connection string for its name | A pooler or a DNS name hides the standbys, and can be pointed at one later |
| Record the primary's address | A primary that returns at a new address after a power cut would wait for the operator, and an address can move to the standby |
| Keep a mark that is not replicated | A crash empties an unlogged table on the primary too. A replication slot lasts, but the role would need `REPLICATION`, and a standby that was made from a snapshot has the slot |
| After a restart, serve only beside the recorded synchronous standby | A power cut from which that standby does not return would wait for the operator, though a spare is there. And a standby that is built again under that name passes |

The proof is short. Take a snapshot of the primary's disk, and call it a standby that has yet to connect. No server can know of it. Started with no promotion, it is byte for byte the primary after a power cut
at the time of the snapshot. It serves only with a synchronous standby, and the one that has the write is refused for being ahead. So the operator must also replace that by one with the old rows.
Every disk of the group has then gone back, and whatever refuses that also refuses a power cut.

So this is the assumption that most of a group's disks keep what they have synced, and no further one. The managers' marks and the living witnesses bound the loss as they do there.
`TestAStandbyThatIsStartedAsThePrimaryUnderItsName` shows it, with all of those silent, as an expected failure. [A review](old-disks-and-old-majorities.md#the-standby-under-the-primarys-name) upheld this, and corrected one step.

## Older files go on only in a new cluster

**Problem.** A standby that was away while its primary went back [can follow it with the wrong rows](bugs/diverged-standby-confirms-writes.md), and reports the same positions as one that was built again.

**Rule.** The managers log the system identifier and the start of the database in which each shard last served. A generation that takes the shard back is refused in that cluster, unless the same start still runs and has never lacked a commit.
That covers `shard reset` and `restore store` too, since emptying the table does not mend the log.

| option | why not |
| --- | --- |
| A new timeline is enough | Its number can repeat, and it may fork after the point at which the standby diverged |
| Refuse only while the rows show a lost commit | Loading the rows again with SQL, or deleting them, would erase that sign |
| Always require a new cluster | Rows that SQL puts back into a running database reach its standbys through the same log, so that would cost a dump and gain nothing |

**What was not deleted.** The plan was to drop the checks that a standby is not ahead of its primary, and has replayed something since it connected. They still have work that no generation sees.
A standby that is ahead is the only witness if the primary alone loses its last second in a power cut. And an operator may put the primary's later files back, which loses nothing and needs no command,
after a standby has followed the older ones. The second case was argued, and not run.

The outside check postgres-servers-serve-two-copies resumes a promoted replica in its old cluster, so this rule outdates it.

## A snapshot of memory, and a changed name

A review of the manual listed two more ways to lose writes. Neither needed a change.

- **A database that is resumed from a snapshot of its memory.** The tests in `internal/store/resume_test.go` imitate it, and the shard stops on any server's last commit or the managers' mark. What is left needs the primary and its synchronous standbys to go back together,
  which is [the assumption on disks](silent-machines.md). If only the primary goes back, its standby is ahead of it, and nothing is served. No virtual machine was used.
- **Old rows behind a changed DNS name.** Open connections stay with the original, and a new one reaches the copy. `TestOldRowsBehindAChangedNameLoseNoConfirmedWrite` shows that the copy stops before it answers, and that the original still has
  every write. Writes are lost only by `shard resume --accept-data-loss`.
