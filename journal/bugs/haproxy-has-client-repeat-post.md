# Behind the shipped HAProxy file, a node's death had clients send a POST again

Found by a model testing clients and connectors. Plain curl sent one POST on a kept-alive connection, the node died after its write, and the
payment was made twice. Over HTTP/2, Go's client resent it without end: the first draft of the test hung on that.

HAProxy gives no 502 for any request but a connection's first. It closes the connection, or sends `REFUSED_STREAM`, so that the client tries again.

The file now passes such a request back into HAProxy on a connection of its own, where it is the first and gets its 502. It answers 505 to any protocol
but HTTP/1.1. A `GET` or `HEAD` is exempt, since clients resend those on any reused connection that breaks. The pass doubles HAProxy's work: on a busy host, the median time for one of its own answers went from 68 µs to between 134 and 542,
by its number of threads. Clients may hold only half of `maxconn`, or their requests would wait for each other.

The first fix closed each client's connection after one request. It was wrong: Node's `fetch` takes any end of a connection that said `close` for
the end of its body, so every broken stream would have looked whole to it.

The flood of `TestOnlySaturatedGatewaysAreSparedTheirExcess` comes from one client. While its `GET`s took the second pass too, it failed
on a busy host, and once in a whole run of the checks. Ten clients were tried, but a review found that easier. The test is as it was, and reads no longer take the pass.

Test: `TestAGatewaysDeathReachesStockClientsAsAnError`.
