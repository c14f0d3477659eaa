# Clients' connections took every descriptor of a node

- **Found by:** a model that fixed [the quota of waiting requests](waiters-escape-their-quota.md).
- **How it showed:** Clients opened more connections than the node had descriptors, and kept the refused ones open. For about a second the node could open no file or connection of its own.
  If each connection had a request every second, that lasted for good, and no new client got in.
- **Cause:** The limit on connections only had idle ones closed. The port went on accepting past it.
- **Fix:** At 15/16 of the descriptors the port accepts nothing, and new connections wait in the kernel. From just below that, each HTTP/1 response is the last on its connection, which races with no request.
  A hard limit needs an exact count. The old one counted a stream twice and a WebSocket not at all, so each connection now counts from its accept to its close.
- **Cost:** One atomic load for each response.
- **What remains:** HTTP/2 connections that are never idle for a second are not closed, so that many of them keep new clients waiting. The node keeps its own descriptors.
- **Tests:** `TestClientsGetOnlyTheirShareOfTheDescriptorsAndAllAreAnswered` failed without the limit. It and `TestAConnectionCountsUntilItClosesHoweverItIsServed` passed 20 runs beside a CPU load.

**Expected failure.** `TestBusyHTTP2ConnectionsMakeRoomForANewClient` shows that busy HTTP/2 connections keep a new client waiting. It did so in 20 of 20 runs with the race detector, beside a CPU load.
