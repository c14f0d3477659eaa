# dead-gateway-hangs-client-behind-proxy

**Found by** a model testing the clients. When a gateway lost power, its requests hung behind either proxy for 25 hours.

**Cause.** Nothing probed the silent connection.

**Fix.** Both files turn on TCP keep-alives. HAProxy ends such a request in 25 s. nginx has no setting for the interval, so its file names the three sysctls.

**Cost.** None.

**Test.** `TestProxiesProbeSilentGateways` checks only that the settings are there. The case shows the behaviour.
