# A backup looked a second old, and could not be restored past an election

- **Found by:** a tester, which is a model. A new leader of the managers reached a shard's followers but not its leader. `status` said "1 s old" and `backup verify` passed, but a restore brought back 63 of 663 confirmed writes.
- **Cause:** The shard's account came through a follower, but the plan went only directly, so the shard shipped under the former leadership. A restore needs one leadership for all shards. The age was worked out by a second
  piece of code, which checked only the timescales.
- **Fix:** Each shard reports the tenure that its notes show. The restore and the age both call `manage.CheckProvenance`. The plan goes through a follower whenever the account came that way.
  `backup verify` fails if a restore refuses more than the last 10 s of what every shard has shipped.
- **The same kind:** A note of a deposed manager's leadership could land and report an error. The shard then went on as if its own note were the last, and no later instant could be restored. It now notes its tenure afresh after any error.
- **Not chosen:** To take the age from a listing of the target would leave one piece of code, but a week's log has 600,000 objects for each shard, and the age is needed every second.
- **Tests:** `TestABackupAgesWhileItsShardsShipUnderDifferentLeaderships`, `TestALeaderThatTheManagersCannotReachShipsUnderTheirLeadership`, `TestANoteOfALatePlanThatLandsWithAnErrorEndsNoTenure` and `TestAnEndThatNoLeadershipSawToIsReported`.
