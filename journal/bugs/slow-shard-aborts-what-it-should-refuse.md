# A very slow shard aborts bookings that it should refuse (open in part)

- **Found by:** a tester, which is a model.
- **How it shows:** With two of three servers starved for 30 s, 2,819 of the 15,045 bookings that touched the shard were aborted, 39 unknown and 2,048 refused. In the simulation, with all three starved, 268 of 876 bookings were neither done nor refused.
- **Cause, with two starved:** The starved leader kept the lead, since it could not answer the managers in time. It now [hands over by itself](../busy-store.md#what-the-failing-case-really-showed). From none to about 800 bookings are still aborted, on two crowded cores.
- **Cause, with all three:** Clients [pace](../slow-shard.md) only the bookings whose keys lie on the shard. The others have run before anybody knows that they write there, so they cannot be refused.
- **Tests:** `TestAStarvedLeaderHandsOverToTheFollowerThatIsWell`. `TestAShardThatIsSuddenlyVerySlowRefusesWhatItCannotCommit` is expected to fail.
