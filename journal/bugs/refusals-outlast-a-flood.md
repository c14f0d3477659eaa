# Refusals outlasted a flood of connections

- **Found by:** the `overload` check of `.ci/faults`, and a model that traced its collapse.
- **How it showed:** After a burst of 2 or 3 times the best rate, a fleet at 70% load served nothing for up to 5 s. It still refused a fifth of the requests after 10 s.
- **Cause:** Four things in the gateway kept the storm going. [The runs](../overload-floods.md) show each.
  1. The port answered a tenth of the handshakes however far behind it was, and all of them whenever the cores were idle for a moment. So its packets came to be seconds late, those of its lease too.
  2. A tight limit refuses part of a load that the machine can carry, and refusals were what prolonged it.
  3. Ignored handshakes came back in clumps, and each was taken for a new storm.
  4. A slow route's limit took seconds to regrow. Its clients left, which began another hurry.
- **Fix:** The share of handshakes that the port answers now follows their lateness, down to 1%, and rises again over 1.4 s. It falls below a tenth only while over a hundred a second get in, and not on cores that are half idle. After a flood, while clients have idle connections, the gateway goes by the requests that arrive.
  Once those are back to what it carried, it ends the hurry and lifts the limits, and late handshakes begin no new one.
  The rule for the port [has since been replaced](flooded-port-opens-by-itself.md).
- **Cost:** Two comparisons and an addition for each request. For 30 s after a flood, a second storm from a client with no idle connections may be met only when packets are 400 ms late, if other clients have many.
- **What remains:** [The collapse itself](overload-feeds-itself.md).
- **Tests:** `TestIgnoredHandshakesThatComeBackRefuseNobody`, `TestALimitFromAFloodEndsWhenTheLoadFalls` and `TestAMachineThatIsFarBehindLetsInAlmostNoConnection` failed without the fix.
  `TestAStormIsMetEvenAmongTheEchoesOfTheLast` and `TestAMachineThatNoLongerCarriesItsLoadTriesOnlyOnce` bound it.
  `TestFewHandshakesAreNotIgnoredMoreForBeingLate` and `TestASlowNetworkAfterAFloodKeepsNobodyFromAnIdleMachine` failed with an earlier form of the fix, which could itself keep clients out. All passed 20 runs beside a CPU load.
