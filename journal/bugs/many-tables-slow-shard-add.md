# A move of 45 tables crawled on a fast disk

**Superseded** by [moves that copy first](../slot-moves.md). The width of a step is now fixed, and the test went with it.

- **Found by:** a model testing the store on a real cluster.
- **How it showed:** `shard add` moved 10 MB at a pace of 20 minutes or more, with no fault.
- **Cause:** Each table costs a paced read in every step. That time was charged to the records, and the fixed cost was guessed from one unpaced load,
  so the steps narrowed to one slot.
- **Fix:** The fixed cost is measured from the reads of tables that had nothing to move.
- **Cost:** With many tables a step may keep its keys waiting for up to four times that cost.
- **Test:** `TestStepsDoNotNarrowForWhatEachTableCostsAnyway`.
