# A burst of large writes reloads a whole copied table (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With 150 records of 100 kB rewritten every 2 s in a table of 600 MB, a quarter to a half of the reads were refused.
- **Cause:** `readLog` takes changed keys by count, and gives up if their values pass `maxFollowBytes`. Every slot of the shard then counts as broken.
- **Test:** `TestABurstOfLargeWritesCostsAFollowerNoScan` is expected to fail.
