# A witness that `recover` left out can still honour a token

- **Found by:** a model reading the journal.
- **How it would show:** A replica stops cleanly, with a token from a witness. The witness is cut off, and the operator names it as dead in `recover`. The replica's disk is then
  put back to the stop, and reaches only the witness. The two are a majority of the group from before the recovery.
- **Why the group cannot refuse:** In another history the third member is dead, nobody runs `recover`, and the replica returns late with its own disk. Both hold the same bytes and
  exchange the same messages, and there the group must serve. A token that expired would only trade one history for the other.
- **Fixed for shards:** The recovery begins a generation, and the managers [remind](old-disks-lose-writes-unnoticed.md) every server of it. The pair's rows lack that commit, so they stop.
- **What is left:** The managers have nobody to remind them. Their recovery relies on the lost members being stopped for good, as the manual requires.
- **Test:** `TestAShardWithOldDisksNeverServes` covers the reminder, and not this way of coming by old rows.

`TestAWitnessThatARecoveryLeftOutHonoursNoToken` shows what stays open, as an expected failure.
