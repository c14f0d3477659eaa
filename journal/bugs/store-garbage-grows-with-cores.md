# A store server outgrew its sizing as it took a removed shard's records

- **Found by:** a model measuring large shards.
- **How it showed:** A server held 1,293 MiB at the end of a `shard remove` of 25 million records, where the manual allows 934.
- **Cause:** With 4 million records to take, the taker's live heap rose from 90 to 240 MiB, and Go let as much garbage lie beside it. The server's own limit on garbage was
  32 MiB for each core, which is none on ten cores. The servers of `storeload` did not even have that limit.
- **A wrong guess:** That those servers lacked `MALLOC_ARENA_MAX`. They have it.
- **Fix:** A store server leaves at most two cores' room for garbage, or twice what the collector must scan. `storeload` does the same.
- **Measured:** With 8 million records, one replica and twelve shared cores, the peak fell from 838 to 523 MiB, in one run each. One run of 32 million without the fix peaked at only 836.
  The first figure was not repeated at its own size, with the fix or without.
- **Cost:** More collections while the heap is large.
- **Test:** `TestAStoresRoomDoesNotGrowWithItsCores`, which passed 20 times with the race detector.
