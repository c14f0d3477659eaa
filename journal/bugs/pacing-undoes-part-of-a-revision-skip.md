# Two histories of a shard shared a revision 8,192 times too often

- **Found by:** a model repeating the store's simulation. One run in six of 40 seeds failed with "revision reused", in a shard that had been recovered twice. It was not reproduced there.
- **Cause:** A recovered shard skips one of 2^43 distances. Its next batch then rounded the counter to the start of a block, which left 2^30. The revision in question
  was the first of its block. With that chance, a write that was made on a lost record could win. v0.6.0 has the fault too.
- **Fix:** The blocks start at an offset that each leader's clock chooses. Of 100,000 pairs of histories with 1,000 writes each, 36 shared a revision before, and none does now.
- **Test:** `TestEachClockStartsItsBlocksElsewhere`.
