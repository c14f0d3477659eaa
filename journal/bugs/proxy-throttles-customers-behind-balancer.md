# HAProxy throttled all of a balancer's clients for one of them

- **Found by:** a tester, which is a model. It was never released.
- **How it showed:** Behind a load balancer, one greedy address had nine in ten of the other customers' `POST`s refused.
- **Cause:** HAProxy named a caller by the last line of `X-Forwarded-For`, which in the second pass is the balancer's address. It also ignored the other headers by which a gateway tells callers apart.
- **Fix:** The gateway and the proxy's rules share one list of headers. The rules read four lines of `X-Forwarded-For` and one of each other. A request with more gets a name of its own, and is left to the gateway.
- **Test:** `TestAGreedyCallerIsThrottledAlone` has five more cases, which fail without the fix.
