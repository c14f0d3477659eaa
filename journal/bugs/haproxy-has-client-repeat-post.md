# Behind the shipped HAProxy file, a node's death had clients send a POST again

Found by a model testing clients and connectors. Plain curl sent one POST on a kept-alive connection, the node died after its write, and the
payment was made twice. Over HTTP/2, Go's client resent it without end: the first draft of the test hung on that.

HAProxy gives no 502 for any request but a connection's first. It closes the connection, or sends `REFUSED_STREAM`, so that the client tries again.

The file now closes each client's connection after one request, and answers 505 to any protocol but HTTP/1.1. That costs clients a TCP handshake,
and any TLS one, for each request. Connections to gateways are still reused. A second frontend, reached by a new connection for each request, would
have kept clients' connections open. It was not built, since it deadlocks when clients hold all of `maxconn`.

Test: `TestAGatewaysDeathReachesStockClientsAsAnError`.
