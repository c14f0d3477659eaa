# New managers took a table's expiry for "for ever"

- **Found by:** a model testing recoveries.
- **How it showed:** After `bootstrap` over an intact store, the build that had served was refused, because its table was "now kept for ever". Nothing was lost.
- **Cause:** The shards' copy of a table's history was joined with the zero history of a log that did not know the table. The longer expiry wins, and zero means for ever.
- **Fix:** A log that does not know a table has no say in its expiry. Nothing expires until a version has been deployed, as before.
- **Cost:** None.
- **Test:** `TestNewManagersTakeTheLongestExpiryThatTheShardsKnow`, which was seen to fail.
