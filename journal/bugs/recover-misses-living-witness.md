# A witness that `recover` left out could still honour a token

- **Found by:** a model reading the journal.
- **How it would show:** A replica stops cleanly, with a token from a witness. The witness is cut off, and the operator names it as dead in `recover`. The replica's disk is then
  put back to the stop, and reaches only the witness. The two are a majority of the group from before the recovery.
- **Why the group cannot refuse:** In another history the third member is dead, nobody runs `recover`, and the replica returns late with its own disk. Both hold the same bytes and
  exchange the same messages, and there the group must serve. A token that expired would only trade one history for the other.
- **Fixed for shards:** The recovery begins a generation, and the managers [remind](old-disks-lose-writes-unnoticed.md) every server of it. The pair's rows lack that commit, so they stop.
- **Fixed for managers, wherever a member knows better:** The leader logs each recovery with its term, and names it as part of the cluster's identity. Nodes, store servers and
  the command keep that on disk, and refuse a leader that lacks it. The count of recoveries alone was not enough, since the pair takes the recovered term from the third
  manager once it can reach that. The cost is that managers whose disks all go back to before a recovery must be restored.
- **What was left:** Members that were cut off with the witness, from before the recovery, obeyed the pair. For them too the two histories are alike.
  A shard that the recovered managers have reached refuses their writes.
- **Fixed at the root:** Tokens expire by the witness's clocks, and a recovery that leaves out a member's witnesses waits until they have. This had been rejected on paper, since every
  recovery would last longer than the longest restart. That is avoided by giving a long life only to the tokens of a replica whose group is already short of a member, and by naming their
  witnesses on its disk. [The design](../crash-marks.md#a-recovery-outlasts-the-tokens) has the rules and their cost.
- **Test:** `TestMembersRefuseManagersFromBeforeARecovery` and `TestAMemberRefusesALeaderThatLacksARecovery` cover the managers. `TestAShardWithOldDisksNeverServes` covers the reminder, and not this way of coming by old rows.

`TestAWitnessThatARecoveryLeftOutHonoursNoToken` runs the history in 16 ways: after a clean stop or a crash, with the third member up or down, with or without the first host's memory,
and with a witness that runs or is paused. `TestMutantsOfExpiryLoseCommits` shows that it loses a commit without any one of the four rules.

**A fix that was not tried.** A model that reviewed this argument noted that it holds only for the managers alone. `recover` could record itself on a majority of one shard before its cut, and a group
that relies on a token could ask that majority before it grants leases. It was weighed, and not built. The pair may ask before the recovered managers have reached that shard, so it would have to
go on asking, and an outage of the store would then end every lease. It would also leave a cluster without a store as it is.

The stall when the old pair meets the recovered third manager [is fixed](left-out-replica-passes-for-a-copy.md).

`TestAMemberRefusesALeaderThatLacksARecovery` failed with the rule removed, and passed 20 times under the race detector. The test in e2e takes 48 s, so a run of 20 was cut short, with no failure.
