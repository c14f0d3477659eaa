# A store that was taken back got the expiry of older managers

- **Found by:** a model testing the operator's tools.
- **How it showed:** Managers were restored with `--forget-shards`, cut to their build, and took the intact store back by `shard add`. Their backup's
  expiry deleted 200 of 200 records that a later build kept for ever.
- **Cause:** The seals' histories were read only until the first cut after a restore, and that cut had needed no store.
- **Fix:** Before the managers log any store that they did not found, they retire every version, as a restore does. So they read its seals before a
  build starts or a record expires.
- **Cost:** `shard add` of a forgotten store deploys the build again, and requests are refused until its cut.
- **Test:** `TestAStoreThatIsTakenBackKeepsItsLongerExpiry`.
- **Second fix:** The new version usually began to start before the seals were read. It was then dropped with "deploy again", and nothing served. Now the
  build is queued again under the next number. The same test requires it to serve, and failed without that.

The new tests passed 20 times under the race detector on busy cores.
