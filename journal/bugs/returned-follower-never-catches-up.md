# returned-follower-never-catches-up

**Found by** a model, in a zone's return on real machines. Under steady writes, a follower that needed the log from its leader's disk stayed seconds behind, and cost the leader a core.

**Cause.** A read gave only the entries that had left memory before it began, and more left while it ran. [Catching up](../catch-up.md) has the figures.

**Fix.** A read gives every entry of its file that was applied when it began.

**Test.** `TestAFollowerGetsFromDiskToMemoryWhileWritesGoOn`.

The fix shifted the simulation's random draws, and seed 3 of `TestNewHolderDoesNotCommitItsOwnMove` failed. That test assumed that its move is logged, but a leader whose
pipeline is full when both followers crash logs nothing more. That is so for 27 of 300 seeds without the fix, and 31 with it. Such a run must now only heal, and the test
goes on to further seeds until 20 runs have logged the move and met all its checks.
