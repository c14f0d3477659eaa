# A handler that acknowledged early was cancelled

- **Found by:** a tester, which is a model. A webhook's handler flushed a 204 and stored its event 150 ms later. Ten events of ten were lost, and none under `net/http`. v0.9.0 has this bug.
- **Cause:** The gateway says `Connection: close` with an answer that is whole early, [so that a proxy queues nothing behind it](early-answer-blocks-other-users.md). It then took that very close for a client that had left.
- **Fix:** Once the client has the whole answer, its close cancels nothing. A `HEAD` is still cancelled, since its handler may be that of an endless stream.
- **The option that lost:** Holding back the last byte, as under a key, would also report a later failure. But the handler has asked to send its answer, and a webhook's sender would time out and send again.
- **Test:** `TestAClientThatClosesAfterAWholeAnswerCancelsNothing`.
