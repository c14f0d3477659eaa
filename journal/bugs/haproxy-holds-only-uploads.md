# haproxy-holds-only-uploads

**Found by** a model that sent harmless bursts through the shipped file, with HAProxy 2.6.12. It was never released. The manual said that the excess
of a surge is held for 400 ms. In each burst of 500 to a healthy server, the rules marked 408 requests as excess:

| Requests | Held |
| --- | --- |
| Without a body | 0 |
| With a short body | 0 |
| Uploads that were still arriving | 408 |

**Cause.** HAProxy did not wait out `inspect-delay` for a request that it had whole. So the rule did nothing against a flood, and delayed uploads with no overload.

**Fix.** The hold is deleted. The excess is still refused while gateways say that they are saturated.

**Test.** None was added, since only a timed test could show the delay. `TestOnlySaturatedGatewaysAreSparedTheirExcess` covers the rule that remains.
