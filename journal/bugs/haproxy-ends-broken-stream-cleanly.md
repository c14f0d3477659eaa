# Behind the shipped HAProxy file, a broken stream ended cleanly

Found by a model testing clients and connectors. 40 of 100 rows arrived as a clean `200 done`, over HTTP/2 or with `Transfer-Encoding: identity`.

HAProxy 2.6 ends an HTTP/2 stream that has no length cleanly, whatever became of its source. It also passes on the reset of an unchunked body as a clean end.

The file refuses HTTP/2, and the gateway chunks an HTTP/1.1 stream whatever the handler asks. Clients behind that file lose HTTP/2.

Tests: `TestAGatewaysDeathReachesStockClientsAsAnError` and `TestAHandlerCannotTurnChunkingOff`.
