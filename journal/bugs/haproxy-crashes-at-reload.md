# A reload could crash HAProxy, or leave it with no listener

- **Found by:** a model testing clients and connectors. It was never released.
- **How it showed:** At `haproxy -sf`, the old process died with its requests, and curl made its payment twice. In master-worker mode, a reload that could not bind stopped the old worker too.
- **Cause:** The [second pass](haproxy-has-client-repeat-post.md) used an abstract socket, which two processes can neither share nor pause.
- **Fix:** It uses a socket in `/run`, which a new process takes over by its name. Only HAProxy's user may connect to it. Any local user could reach the abstract one, and pass for another address.
- **Not taken:** A loopback port would limit the requests in flight to the free local ports, and two proxies on one host would share it silently.
- **Cost:** A `POST` on a kept connection gets a 503, and has not run, while nothing listens on that socket. That is so after a soft stop with no successor, and after a `haproxy -sf` that could not bind, until one succeeds. `TestAnHAProxyThatStopsSoftlyServesAKeptConnection` shows the first, as an expected failure. Skipping the pass then would let a client repeat a `POST`.
- **Test:** `TestASecondHAProxyTakesOverWithoutBreakingARequest`. It was seen to fail without the fix, and passed 20 times under load.
