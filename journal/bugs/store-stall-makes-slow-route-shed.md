# After a stall of the store, a very slow route was refused

- **Found by:** a model testing [the fix that counts waits for the store](slow-store-is-never-limited.md), which caused it.
- **How it showed:** A route without keys took 15 s, and read a table throughout. After all three servers of its shard had been paused for 3 s, an idle cluster
  refused 67 of 810 requests as overloaded. With a route of 25 s that lasted for 22 s. Pausing or killing only the shard's leader refused nothing.
- **Cause:** Every request in flight met the one stall, and each reports its wait only when it ends. So for a whole request's length the gateway hears of a
  queue that has long gone.
- **Fix:** A delay of over 850 ms that comes all at once, to a line with no limit and no queue, is taken for a stall. For one request's length, a route whose
  requests take over 3 s may then keep as many in flight as the stall left it with, and an eighth more. In the limiter's model, routes of 5 to 25 s
  refused nothing after stalls of 2 to 5 s, at 10 to 300 requests a second and four seeds each. They had refused some in 22 of those 27 settings.
- **What failed:** Keeping up the usual rate through any queue for one request's length more than doubled the median wait of a 5 s route in a real overload.
  Doing so only after a sudden delay left overloads alone, but a gateway's estimate of a low rate is too noisy, and a few runs still refused.
- **Cost:** A slow route that meets a sudden delay which lasts is cut back one request's length later. In the model, a doubled load or a fleet at 40% of its
  speed gave the same throughput and latency as before. Routes of up to 3 s are not affected.
- **Test:** `TestAShortStallRefusesNothingOnAVerySlowRoute`.
