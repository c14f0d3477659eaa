# Clients' connections took every descriptor of a node

- **Found by:** a model that fixed [the quota of waiting requests](waiters-escape-their-quota.md).
- **How it showed:** Clients opened more connections than the node had descriptors, and kept the refused ones open. For about a second the node could open no file or connection of its own.
  If each connection had a request every second, that lasted for good, and no new client got in.
- **Cause:** The limit on connections only had idle ones closed. The port went on accepting past it.
- **Fix:** At 15/16 of the descriptors the port accepts nothing, and new connections wait in the kernel. From just below that, each HTTP/1 response is the last on its connection, which races with no request.
  A hard limit needs an exact count. The old one counted a stream twice and a WebSocket not at all, so each connection now counts from its accept to its close.
- **Cost:** One atomic load for each response.
- **Streams:** A chunked stream that goes straight to an HTTP/1 client cannot say `close`, since Node's `fetch` would take a broken one for whole. So the next request on its connection is refused, and that ends it.
  Closing unannounced would leave that request's outcome unknown. The test is `TestAClientOfStreamsGivesUpItsConnectionWhenDescriptorsAreShort`.
- **Tests:** `TestClientsGetOnlyTheirShareOfTheDescriptorsAndAllAreAnswered` failed without the limit. It and `TestAConnectionCountsUntilItClosesHoweverItIsServed` passed 20 runs beside a CPU load.

## HTTP/2, and other ways to keep a connection

The first fix left busy HTTP/2 connections open, so they kept new clients waiting. So did a request that offered an upgrade, and a handler that set `Connection: keep-alive`.
Now each of those ends its connection too. HTTP/2 does so by `GOAWAY`, after which the streams under way finish, and the client sends the later ones again.
That costs each response a look in an empty map, in place of an atomic load.

`TestBusyHTTP2ConnectionsMakeRoomForANewClient` and `TestAHandlerCannotKeepAConnectionThatTheServerEnds` failed without the fix, and passed 20 runs beside a CPU load.
