# One late answer of a shard made a quiet gateway refuse requests

- **Found by:** the short audit on a busy host. At 50 requests a second, some were refused because "the shard of the store has a long queue", in 2 tests of 4 runs.
- **Cause:** [Pacing](../slow-shard.md) starts at once if the newest quarter-second's least delay is twice the aim. A quiet gateway may have a single answer in that time, so one stall of 0.5 s was enough.
  Its rate then fell to about one request a second, and the requests that had gathered in the stall got no turn. A log of the pacer showed such refusals at a standing queue of 2 ms.
- **Fix:** The quick start stays, but it only delays. A request is refused only once the standing queue has stayed over its aim for 0.5 s.
  A route with a short timeout asks only for a turn that it can wait for, so it follows the same rule.
- **Cost:** None was seen. In eight seeds of the simulated overload, the slowest booking that only writes to the shard took 450 to 750 ms before, and 410 to 780 ms after.
- **Not chosen:** A least rate for each gateway. With 600 gateways, one's share of a shard is as small as that of a quiet cluster.
- **Test:** `TestALateAnswerRefusesNoRequest`.
