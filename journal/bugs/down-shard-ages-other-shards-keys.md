# A shard that is down ages the copies of other shards' keys (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With a million records, 89 of 402 reads of the healthy shard's keys were refused, from 18 s to 29 s after the kill.
- **Cause:** The root's children keep changing their source, since the oldest mark never gains. `table.follow` clears the whole checkpoint if only some buckets are accepted, so the next turn to the store scans every slot.
- **Test:** `TestAShardThatIsDownCostsAFollowerNoScanOfAnother` is expected to fail.
