# A copy filled a returning replica's disk

- **Found by:** a model testing replication and healing.
- **How it showed:** The copy took the last byte and hung. `status` said only "catching up", and nothing healed the member.
- **Cause:** Nothing compared the copy's size with the free space, and a write that finds none waits.
- **Fix:** The replica checks before the copy, and before each piece, that the rest fits. Otherwise it deletes the part, and says what it needs. A start on a nearly
  full disk deletes a part too. The healer takes any member that makes no progress in catching up for a silent one. Two such members used to hold both places for copies, and so stop all healing.
- **Cost:** One `statfs` for each 256 KiB. A stuck member is replaced after twice the delay.
- **Not chosen:** Deleting the old state for room. It may be the only copy of something.
- **What failed:** A member first counted as stuck after 15 s. The healer's simulation, whose copies show no progress for 20 s, then ran four at once.
- **Tests:** `TestACopyThatDoesNotFitIsDeclinedUntilThereIsRoom` and `TestMembersThatCannotCatchUpAreReplacedAndHoldUpNoOther`.
