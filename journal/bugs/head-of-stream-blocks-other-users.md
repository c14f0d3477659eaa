# head-of-stream-blocks-other-users

**Found by** a model testing the clients. After a HEAD of an event stream, the next user's request hung behind either proxy.

**Cause.** The response was whole while its handler ran on, so the proxy pooled a connection that was still busy.

**Fix.** An unkeyed HTTP/1 response that is streamed, and has a known length or no body, closes its connection. A keyed one is never whole before its handler ends.

**Cost.** A new connection after each such response, which includes downloads over 256 KiB with a length.

**Test.** `TestAnHTTP1ProxyIsSentNothingThatItCouldMistakeForTheEnd`.
