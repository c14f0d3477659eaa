# A leader that the managers reach only through its followers gives its slots to an old majority

- **Found by:** a tester, which is a model, on real processes. During `shard remove`, the leaving shard gave its slots to two servers that had been given to `recover` and still ran. Then 12 of 30 records could not be read.
- **Cause:** A store server took the least generations only from a reminder that the managers sent it directly. The call that begins a generation also comes through a follower, so the leader moved slots in that generation with no fence.
- **Fix:** That call carries the numbers, a leader with no recent reminder borrows them from its followers, and [no slot moves on numbers from before the shard's generation](../old-disks-and-old-majorities.md#the-fence).
- **Test:** `TestAShardGivesNoSlotsToASupersededServer`.
