# After a stall of the store, a very slow route is refused (open)

- **Found by:** a model testing [the fix that counts waits for the store](slow-store-is-never-limited.md), which caused it.
- **How it showed:** A route without keys took 15 s, and read a table throughout. After all three servers of its shard had been paused for 3 s, an idle cluster
  refused 67 of 810 requests as overloaded. With a route of 25 s that lasted for 22 s. Pausing or killing only the shard's leader refused nothing.
- **Cause:** Every request in flight met the one stall, and each reports its wait only when it ends. So for a whole request's length the gateway hears of a
  queue that has long gone.
- **What failed:** These were weighed, and not built. Dropping waits that ended long before the reply would leave a slow route unlimited in a real overload, if
  its queue is at its start. Capping each wait would keep the gateway's floor from falling. Undoing the fix brings back a worse bug, in which an overloaded
  store's requests end as `unknown`, where these are refused and can be sent again.
- **Fix:** None. A reply would have to say when its waits ended.
- **Cost:** A slow route's requests wait 3 s and are refused, for up to one request's length after the stall.
- **Test:** `TestAShortStallRefusesNothingOnAVerySlowRoute` is an expected failure.
