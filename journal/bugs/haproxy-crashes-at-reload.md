# A reload could crash HAProxy, or leave it with no listener

- **Found by:** a model testing clients and connectors. It was never released.
- **How it showed:** At `haproxy -sf`, the old process died with its requests, and curl made its payment twice. In master-worker mode, a reload that could not bind stopped the old worker too.
- **Cause:** The [second pass](haproxy-has-client-repeat-post.md) used an abstract socket, which two processes can neither share nor pause.
- **Fix:** It uses a socket in `/run`, which a new process takes over by its name. Only HAProxy's user may connect to it. Any local user could reach the abstract one, and pass for another address.
- **Not taken:** A loopback port would limit the requests in flight to the free local ports, and two proxies on one host would share it silently.
- **Cost:** A `POST` on a kept connection gets a 503, and has not run, while nothing listens on that socket. That is so after a soft stop with no successor, and once for each connection after a `haproxy -sf` that could not bind. `TestAnHAProxyThatStopsSoftlyServesAKeptConnection` shows the first, as an expected failure. Skipping the pass then would let a client repeat a `POST`: HAProxy cannot tell a stop for good from one after which the repeat finds a new process.
- **Test:** `TestASecondHAProxyTakesOverWithoutBreakingARequest`. It was seen to fail without the fix, and passed 20 times under load.

## After a reload

Two leads of a tester proved true. After a reload that could not bind, every second `POST` was refused until one succeeded. And a replaced process checks no gateway, so the reads
on its kept connections went by the health of that moment, for up to 25 hours.

HAProxy now checks its own socket, and keeps no client's connection while that is gone. A replaced process passes reads to its successor too. The cost is that after a soft stop with no
successor, the first reads on kept connections get a 503 as well.

Tests: `TestHAProxyServesOnAfterAReloadThatCouldNotBind` and `TestAReplacedHAProxyGoesByItsSuccessorsHealthChecks`. Both were seen to fail without the fix, and passed 20 times under load.
