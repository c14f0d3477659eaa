# A full new shard stranded the keys of a step

**Superseded** by [moves that copy first](../slot-moves.md). The test is now `TestAFullTakerKeepsNoKeyWaiting`.

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** The new shard's disk became nearly full during `shard add`, and about 1% of the keys could not be read.
- **Cause:** The giver had released the slots, and the taker refused their records.
- **Fix:** Only the empty load that precedes a step is refused. A step that has begun ends in the disk's reserve.
- **Cost:** A few MiB of the reserve.
- **Test:** `TestAStepThatHasBegunEndsOnAFullDisk`.
- **Notes:** The move then pauses until there is room, and only the giver's log says why.
