# After a short pause, a gateway served a client's pool nothing

- **Found by:** a model that traced the `overload` check of `.ci/faults`.
- **How it showed:** A node was paused for 2 s at 70% load, or had been overloaded. About 600 attempts a second then timed out at its gateway until the run ended, which was nearly all of them. Their retries loaded the other gateways.
- **Cause:** Go's client gives each connection to the request that has waited longest. Once that has waited nearly its whole timeout, it expires before any answer comes, and closes the connection.
  The port let connections in one by one, more slowly than requests came, so each was lost in that way. Every attempt dialled, which kept the port throttled.
- **Fix:** When clients have no spare connections, and each new one brings under two requests, a flooded port lets in 300 at once. Those reach requests that have time left, and survive.
  It does so at most once a second, and only while it is under 120 ms behind. Timeouts ended 4 to 5 s after the pause in three runs of three. With the wave switched off, they had not ended after 11 s.
- **Cost:** Up to 300 more handshakes a second in a flood. A pool that sends one gateway over about 300 requests in a round trip would need a larger wave, and we did not try one.
- **Wrong guesses:** We first blamed an experiment that made requests wait. Answering more or fewer connections one by one ended it in some runs only.
- **Test:** `TestAPoolWhoseRequestsAreAboutToTimeOutGetsOverThat` failed without the fix, and passed 20 runs beside a CPU load.
