# A store that was taken back got the expiry of older managers

- **Found by:** a model testing the operator's tools.
- **How it showed:** Managers were restored with `--forget-shards`, cut to their build, and took the intact store back by `shard add`. Their backup's
  expiry deleted 200 of 200 records that a later build kept for ever.
- **Cause:** The seals' histories were read only until the first cut after a restore, and that cut had needed no store.
- **Fix:** Before the managers log any store that they did not found, they retire every version, as a restore does. So they read its seals before a
  build starts or a record expires.
- **Cost:** `shard add` of a forgotten store deploys the build again, and requests are refused until its cut.
- **Test:** `TestAStoreThatIsTakenBackKeepsItsLongerExpiry`.
- **Open:** In four later runs of the finder's script, the new version had begun to start before the seals were read. It was dropped with "deploy again", so
  the script gave no verdict. A copy that deploys again found all 200 records.
