# A server that looked replaced erased the only copy of confirmed writes

- **How it showed:** Found by a model that read the rule, and then shown on real processes. A shard's member was replaced and became a spare. The two others
  then came back with disks from before the move, seated that spare again, and were a whole group. The managers believed it. A second after the
  successor started, it erased the only copy of every write since the move.
- **Cause:** The rule took a group with the same identity and a longer log to hold all that the server did. A group that has gone back to old disks, and then
  written on, has both. No test of terms or indexes tells it apart, since it uses the same ones again.
- **Fix:** The state is set aside, and deleted after a week, or when a new seat needs its room. Keeping it for ever would let a zone that comes and goes fill
  the disks. The manual says how to go back to it.
- **Tests:** `TestAServerThatLooksReplacedKeepsTheOnlyCopy` follows the manual, and `TestAStateIsKeptUntilItIsOldOrItsRoomIsNeeded`.
