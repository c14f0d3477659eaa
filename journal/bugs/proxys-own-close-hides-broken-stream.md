# A proxy's own "close" hid a broken stream from Node (open for a reload of nginx)

- **Found by:** a model testing clients and connectors.
- **How it showed:** Node's `fetch` took 40 of 100 rows for a whole `200 done`, after a reload of HAProxy, and on a connection's 1,000th request behind nginx.
- **Cause:** The proxy said `Connection: close`, and [Node then takes any end for the body's](node-fetch-takes-broken-stream-as-whole.md).
- **Fix:** nginx's limits on a connection's requests and age are out of reach. A stopping HAProxy says `close` only with a response that is not chunked.
- **Cost:** A client that asks only for streams keeps an old HAProxy worker for up to 25 hours.
- **Tests:** `TestProxiesDoNotAnnounceACloseWithAStream` and `TestASecondHAProxyTakesOverWithoutBreakingARequest`. Both were seen to fail without the fix, and passed 20 times under load.

## What is open

An nginx worker that is leaving says `close` to each request whose head it has yet to send, and we found no setting against that.
The flaw is Node's, which ignores the missing last chunk. Against a bare socket that sends those bytes, Node 20.20, 22.22 and 24.16 took the body for whole, and 26.10 reported the break.

A second attempt read Node's parser. After `close`, it takes an end and a reset alike for the body's end, and fails only on a malformed chunk or after its own timeout. nginx writes the chunks
itself, and a dead gateway writes nothing, so no byte of ours can reach that parser. Nor did we find a way for the file to refuse such a stream, since no variable says that a worker is leaving before its head has gone.
Holding streams back until they are whole would end server-sent events, and passing TCP through would lose the client's address and the resending of refusals.

Test: `TestAnNginxThatIsLeavingAnnouncesNoCloseWithAStream`, as an expected failure.
