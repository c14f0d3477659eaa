# Node's fetch took a broken stream for a whole one

Found by a model testing clients and connectors. After an upload of over 64 KiB, or while the node stopped, 40 of 100 rows were a clean `200 done`.

The gateway said `Connection: close` in those cases, and Node 20 to 24 then take the connection's end for the body's. A chunked response now never
says that, except to a trusted proxy. The gateway closes the connection afterwards only if some of the request's body is unread. A client that had
sent it all may then find the connection closed under its next request, which has not run.

Test: `TestAChunkedResponseNeverSaysThatItsConnectionWillClose`. `TestTheUnreadRestOfABodyIsNotARequest` still waits for the close, and no longer for the header.
`TestAStreamEndsItsConnectionIfTheHandlerNeverReadTheBody` was seen to fail without the close at the stream's end, and passed 20 times under load.
