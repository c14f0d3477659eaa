# A replica that `recover` had left out passed for a copy of the recovered log

- **Found by:** a model testing [a witness that was left out](recover-misses-living-witness.md).
- **How it showed:** Two managers with disks from before a recovery met the recovered one. All three said that they were catching up, nothing committed, and another `recover` timed out.
- **Cause:** Raft answers an append from before a follower's commit index with that index, and compares nothing. The leader then counted commits that the recovery had given up as its own
  entries. By reading, the old replicas could also take the recovered term, and elect one of themselves in it.
- **Fix:** A replica whose log is from before its leader's recovery acknowledges only what it has compared. If a commit differs, it takes no further part, and `status` says to start it empty.
  It keeps its disk, which may be the only copy. Nor does such a replica campaign, except in a ballot of every member.
- **Cost:** If a `recover` is interrupted in its ballot, and a member that it named then returns, the group needs every member or another `recover`.
- **Tests:** `TestAReplicaThatARecoveryLeftOutAcknowledgesOnlyWhatItShares` and `TestAReplicaThatOnlyHearsOfARecoveryLeadsOnlyByABallot`. On real processes, the steps that `status` gave brought the group back.

The tests of the latest fix were seen to fail without it, and passed 20 times with the race detector on a busy host.
