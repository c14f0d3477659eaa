# Behind HAProxy 3, a node's death had a browser repeat an upload

- **Found by:** a tester, which is a model.
- **How it showed:** Chromium connected early and sent one `POST`, whose node died after its write. HAProxy closed the connection with no answer, and the payment was made twice.
- **Cause:** The file spared a connection's first request the [second pass](haproxy-has-client-repeat-post.md), since 2.6.12 gives that a 502. Later releases say nothing whenever the gateway's connection was reused. The file had only ever run on 2.6.12.
- **Fix:** Every request that is not a read and has no key takes the second pass. [The journal](../second-pass-for-all.md) has the options and the cost. The tests take their program from `HAPROXY`.
- **Test:** `TestAConnectionsFirstRequestGetsAnErrorIfItsGatewayDies`, which fails without the fix under 3.6-dev2.
