# cancelled-event-stream-looks-whole

**Found by** a model testing the clients. A deploy cancelled an answer of 40 events after 12, and it ended cleanly.

**Cause.** The process reported a stream that it had cancelled as unknown only if the request had a key.

**Fix.** It reports every such stream, after flushing what the handler wrote last, and the gateway breaks the response off. Without a key, the gateway still
counts it as done. Otherwise a move would count against the version, and every deploy would raise the count of unknown requests.

**Cost.** A subscriber sees an error, and not a clean end, before it reconnects. A stream that ends by itself on `Draining` still ends cleanly. Programs must be built again.

**Tests.** `TestAMoveBreaksOffOnlyTheStreamsThatItCancels` replaces a test that required the clean end. `TestAnEventStreamThatTheRuntimeEndsIsNoFailure`.
