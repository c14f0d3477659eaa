# A flooded port opened by itself

- **Found by:** a model that traced the `overload` check of `.ci/faults`.
- **How it showed:** Refusals and timeouts came back 3 to 5 s after a burst, and a lease was sometimes lost in one.
- **Cause:** The port went by the handshakes that had finished, and time paid off their lateness. So it opened fully after 1.4 s in which none finished.
  That is so between clumps of repeated dials, and also when the machine's outgoing queue is seconds long. Each dial then put an answer in front of the lease's renewal.
  And a gateway that had wrongly taken the load to have fallen admitted everything until it was 400 ms behind. In one trace, that began a collapse.
- **Fix:** The port reads the kernel's count of the dials that it has ignored, and answers a rate. That is 100 a second, or 32 in the time by which they are late, and only prompt handshakes raise it.
  The debt and its halving are gone. A gateway whose hurry has ended begins another at 200 ms.
- **Cost:** A few operations for each new connection, and none for a request outside a flood. After a flood, clients that keep no connections need up to 4 s to get back to 10,000 a second. We did not run such clients through a lasting overload.
- **What remains:** [Dials that fill a machine by themselves](../overload-dials.md#the-lease) can still cost it its lease.
- **Tests:** `TestAFloodedPortStaysShutWhileNoHandshakeFinishes`, `TestIgnoredHandshakesAreNotAllAnsweredAsTheyComeBack`, `TestAMachineThatIsFarBehindLetsInAlmostNoConnection` and a new case of
  `TestAStormIsMetEvenAmongTheEchoesOfTheLast` failed without the fix. `TestClientsThatKeepNoConnectionsAreSoonAllAnsweredAfterAFlood` bounds its cost, and `TestAPortCountsTheHandshakesThatItIgnores` checks the kernel's count.
  All passed 20 runs beside a CPU load.
