# Four losses that had become assumptions

**Problem.** v0.9.0 listed four ways to lose confirmed writes as assumptions, though each had a fix left to try. Three were first reproduced on real processes, once each, and the fourth by its test on real databases.

| loss | before | now | what is left |
| --- | --- | --- | --- |
| A shard's disks go back with no reboot | 20 of 20 records read as absent | The shard stops | The hosts reboot too, and every witness dies |
| A shard's old majority runs on after `recover` | It confirmed 20 writes that the new group lacked | It confirms none | An old majority of managers |
| A server restarts after a snapshot of memory | 20 records were lost, with one old host | It does not count if its clock went back | A snapshot that keeps the clock |
| A standby starts under the primary's name | A confirmed record read as absent | The same | All of it |

## The hosts are witnesses

| option | why not |
| --- | --- |
| A ballot elects nobody if most marks are ahead of their disks | The group has no leader, so `shard resume` cannot reach it, and `recover` refuses members that have a state. It needs every host of a majority to have run on |
| That ballot begins a recovery's epoch | The marks then have the new term, so the later disks would look old when they are put back |
| Any one mark that is ahead stops the ballot | Its last entries may never have been committed. One old disk and a power cut would wait for an operator |
| **Kept:** a server keeps the latest commit that it told a client of in its host's memory, and testifies as a client does | |

The tripwire, the stop, `shard resume` and the return of later disks all exist for clients' testimony, so consensus is untouched, and PostgreSQL's servers gain the same. The value is a true commit, so it stops no shard that has lost nothing.
One host that told of the commit is enough. A follower that sends a receipt keeps its mark too, since the leader may never learn of that commit. The cost is a lock and a store to memory in each batch.

Two things were not obvious.

- **The witness may not lead.** A follower's testimony could come after the managers' verdict. So a doubt now ends only when the shard's servers have been asked too, in the calls that already fetch their reminders.
  A server that is silent costs up to 2 s there, beside the wait for machines. A leader that restarts beside a follower that ran on does not wait.
- **The managers may have gone back as well,** and would number their next generation below the witness's, which would stop the shard again. A stop now raises the shard's floor to that generation.

**The commit is kept twice.** At first it was named by the directory, and [old volumes at another path served](bugs/old-volumes-at-another-path-serve.md). One copy is now named by the cluster and the address alone, which no two servers of a network share.
A rehearsal in another network of the same host can have both, and takes that copy if it starts while the real server is down. Its shards have other IDs, so it stops nothing, and the real server still has the copy that is named by its directory.
A clone of the disks that is run so has the same IDs, and cannot be told from old volumes. If it is resumed, it can stop the real shard at that server's next start. Servers that get old volumes and new addresses together find neither copy.

**Marks in lease renewals were not built.** They were proposed for managers that are cut off from a shard, and the leader has since come to ask the machines each second about such a shard. A renewal reaches the same leader
no sooner, and frozen managers take none, so it would not have changed the case above.

The managers' own disks got no such witness. If most of them go back, they notice only by the versions, maps and revocations that the nodes and the store remember.

With the hosts rebooted, [the old argument](silent-machines.md#no-rule-is-free) stands, and `TestOldDisksOnRebootedHostsWhoseWitnessesHaveDied` is its expected failure.

## The fence

The orders now give each shard's least generation, and a client uses no server that says that it serves in an earlier one. It also drops a connection that it has. Store servers get the same numbers in their reminders, for their calls to other shards.

| option | why not |
| --- | --- |
| Require the managers' floor of every shard | A restore of the managers raises that with no generation, and an interrupted command leaves healthy shards behind it |
| Put the numbers in the shard map | The map is stored in every shard's rows, and only rises. A requirement must be withdrawn if later disks return |
| Have the client testify, so that the old majority stops | It would protect older builds too. But a stop needs a true commit, and the first requirement comes before there is one |
| **Kept:** the managers require the generation in which they have seen the shard, or the next one while a recovery has it stopped | |

The last part puts the fence up before the generation begins, so it does not race the cut. It holds no new state, and a server of v0.9.0, which does not say its generation, passes.
A node that reaches only the old majority now fails its requests, which is the price of a right answer. Writes that the old majority confirms before a node has those orders are part of the loss that the operator accepted.
A build of v0.9.0 ignores the field, so only its gateway is fenced.

A leader that the managers reached only through its followers [had no fence at first](bugs/borrowed-reminder-skips-fence.md). Now the call that begins a generation carries the numbers, and a leader whose numbers are 2 s old asks its followers for theirs, which also brings it a withdrawal.
A later leader may have missed that call, so it moves no slot until it has numbers from after it met the generation. That delays its first move by a reminder or two, or until the managers have a leader.
To let only a shard that is being added learn a generation from its givers was rejected, since an interrupted command leaves healthy takers behind, and their moves would wait for an operator.

For the managers, and a shard that is cut off together with a majority of them, [the three histories](lost-majority-that-runs.md) stand. `TestARecoveryBesideAMajorityThatIsOnlyCutOff` is the expected failure.

## A restart after a snapshot of memory

Let A hold a token of C alone, since B is silent. Two ordinary sequences can follow, and each must serve with no operator. In one, B returns and C is lost, so A and B commit. In the other, A's process crashes, and its heir counts with C.
A snapshot lets both happen. Neither A nor B can wait for C in the first, and in the second the heir and C hold the same bytes as after a crash. So only a clock can tell.

The mark now has the host's own time since boot at which it asked for its tokens. If the witness's clock has since run more than 5/4 as far as the host's, the host has lost time, and the heir drops the mark for good.
Two clocks that are each within 10% never differ so, and the host's interval encloses the witness's, so no delay can cause it. A crash, a restart and a reboot therefore count as before.
The number lies in an unused place of the mark, so marks of v0.9.0 are still read, and witnesses of v0.9.0 already echo it.

It does not help if the host's clock is set forward at the return, or if the heir meets its witness only after four times the lost time. Nor does it touch a process that is resumed and not restarted, which is trusted as it was in v0.8.0.
No hypervisor was used: the case imitates one with stores to the mapped page and a time namespace. `TestARestartAfterASnapshotOfMemoryThatKeepsTheClock` is the expected failure.
The cost is that a host whose clock stands still through a pause, between its last renewal and a crash, is treated as rebooted.

To go back to v0.8.0's rule would end this case, and have every crash beside a lost zone wait for an operator.

## The standby under the primary's name

A model that did not write [the argument](postgres-standbys.md#a-standby-that-is-started-under-the-primarys-name) tried to refute it. The proof uses a copy that never ran as a standby, so a real standby might leave a trace.
On this host's PostgreSQL, a primary and its namesake standby were both crashed, and both started as primaries. Then the control file's four functions, every setting, the slots, the statistics of recovery, an unlogged table and three sequences were compared.

| what differed | why it is no rule |
| --- | --- |
| Paths, addresses and the times of the start | They change at ordinary restarts, as of a container |
| `primary_conninfo` | Only a role that can read the replication's password sees it. A promoted primary has one too, and whoever removes `standby.signal` may remove it |
| A sequence that was used after the base backup and before a checkpoint: 1 on the primary, and 33 on the standby | It is a mark that is not replicated and outlasts a crash, which the argument had missed. But one from before the base backup read 1 on both, and one since the checkpoint read 33 on both. So it misses a new standby and every snapshot, and needs a schedule that follows the checkpoints |

**One step was wrong.** The argument says that the operator must also replace the synchronous standby, so that every disk has gone back. By reading, a spare that lags can take that place by itself while the recorded standby is merely down.
Then one disk of two is old and the other is silent, which is still outside the assumption that most are whole. To wait for the recorded standby would end that variant, but a reboot of the primary beside the death of its standby
would then need an operator whenever a store server is silent. It would not end the test's case, in which the standby is rebuilt under its name.

So the conclusion stands, and nothing was added for it.
