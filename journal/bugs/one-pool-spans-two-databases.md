# `shard resume` resumed the original after its address had passed to a copy

- **Found by:** a model testing clients and connectors.
- **How it showed:** The database's name was pointed at a copy while the original ran on. `shard resume` succeeded, and the copy lacked every later write.
- **Cause:** Pooled connections stayed with the original for an hour, and one pool could hold connections to both.
- **Fix:** Before a generation begins, the managers have every PostgreSQL server reconnect, and look at the shards again. A server also drops its other connections when one shows another database.
- **Cost:** A command that begins a generation takes up to 2 s longer while such a server is silent.
- **Test:** `TestAGenerationBeginsInTheDatabaseToWhichTheAddressNowLeads`.

The first draft of the test passed without the fix, since the pools grew into the copy by chance. It now requires that no connection stays with the original.
That was seen to fail without the fix, and was run 20 times with the race detector.
