# A burst of large writes was refused after 10 s

- **Found by:** a tester, which is a model. No release had it.
- **How it showed:** One request with a `Timeout` of 100 s put 200 records of 900 kB over a link of 80 Mbit/s. About 80 were refused after 10 s. On v0.9.0 all were stored, in 18 s.
- **Cause:** The [bound on the bytes under way](../busy-store.md) made them wait in their client. That wait counted toward the 10 s in which an operation outlasts a fault, although the shard was answering.
- **Fix:** The time until a large write of that shard last had its verdict does not count. So a line that moves is bounded only by the caller's context, and a write that gets room late still has time for a change of leader. A line that stands is given up after 10 s, as before.
- **Tests:** `TestALargeWriteWaitsForAsLongAsItsLineMoves`. `TestLargeWritesGiveUpTogetherIfTheirLineStands` guards the other side.
