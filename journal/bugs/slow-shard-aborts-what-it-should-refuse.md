# A very slow shard aborts bookings that it should refuse (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With two of three servers starved for 30 s, 2,819 of the 15,045 bookings that touched the shard were aborted, 39 unknown and 2,048 refused. That host was loaded before the fault too. In the simulation, with all three starved, 268 of 876 bookings were neither done nor refused.
- **Cause:** By reading, the shard itself refuses nothing until 65,536 writes wait. Its clients [pace it](../slow-shard.md), which takes seconds to act, and does not help the work that has begun.
- **Test:** `TestAShardThatIsSuddenlyVerySlowRefusesWhatItCannotCommit` is expected to fail.
