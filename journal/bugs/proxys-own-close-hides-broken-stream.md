# A proxy's own "close" hid a broken stream from Node

- **Found by:** a model testing clients and connectors.
- **How it showed:** Node's `fetch` took 40 of 100 rows for a whole `200 done`, after a reload of HAProxy, and on a connection's 1,000th request behind nginx.
- **Cause:** The proxy said `Connection: close`, and [Node then takes any end for the body's](node-fetch-takes-broken-stream-as-whole.md).
- **Fix:** nginx's limits on a connection's requests and age are out of reach. A stopping HAProxy says `close` only with a response that is not chunked.
- **Cost:** A client that asks only for streams keeps an old HAProxy worker for up to 25 hours.
- **Tests:** `TestProxiesDoNotAnnounceACloseWithAStream` and `TestASecondHAProxyTakesOverWithoutBreakingARequest`. Both were seen to fail without the fix, and passed 20 times under load.

## What is left is a bug of Node's

An nginx worker that is leaving says `close` to each request whose head it has yet to send, and we found no setting against that.
The flaw is Node's, which ignores the missing last chunk. Against a bare socket that sends those bytes, Node 20.20, 22.22 and 24.16 took the body for whole, and 26.10 reported the break.

A second attempt read Node's parser. After `close`, it takes an end and a reset alike for the body's end, and fails only on a malformed chunk or after its own timeout. nginx writes the chunks
itself, and a dead gateway writes nothing, so no byte of ours can reach that parser. Nor did we find a way for the file to refuse such a stream, since no variable says that a worker is leaving before its head has gone.
Holding streams back until they are whole would end server-sent events, and passing TCP through would lose the client's address and the resending of refusals.

So it gets no mechanism, and is a stated assumption: a client notices a chunked body that lacks its last chunk, as RFC 9112 requires. The bytes that reach Node are right, and Node has fixed its parser.
Deleting the nginx file would end the case only on paper, since nginx's users would write their own.

We ran real builds against a bare socket that sends `Connection: close` and one chunk, and then ends or resets.

| Node | Its undici | The broken stream |
| --- | --- | --- |
| 20.20.2, 22.22.3 | 6.24.1 | Looks whole |
| 24.16.0 | 7.25.0 | Looks whole |
| 25.8.2 | 7.24.4 | Looks whole |
| 26.1.0 | 8.2.0 | Looks whole |
| 26.2.0, 26.5.0, 26.10.0 | 8.3.0, 8.7.0, 8.10.2 | Is an error |

The fix is [undici's pull request 5273](https://github.com/nodejs/undici/pull/5273). Its ports [to 7.x](https://github.com/nodejs/undici/pull/5307) and [to 6.x](https://github.com/nodejs/undici/pull/5308) are merged, and the
[notes of 7.26.0](https://github.com/vertesia/llumiverse/pull/433), as an update quotes them, list the first. We had no later build of Node 22 or 24 to run, and did not find which 6.x has the fix.

The expected failure asked nginx not to say `close`, which nothing can make it do. `TestAnNginxThatIsLeavingEndsNoBrokenStreamCleanly` replaces it, and checks what we do promise: that the break is there to be seen.
