# A hijacked answer hid an unknown outcome

- **Found by:** a model fixing [a related bug](abandoned-transaction-is-done.md), by reading, and then a test. After `ErrUnknown`, a handler hijacked a POST's connection and wrote a 201, which was told as `done`.
- **Cause:** Only the `ResponseWriter` held back a success.
- **Fix:** The connection refuses writes from then on, unless the handler has called `Succeed`. A GET without a key, as of a WebSocket, is left alone, as any read is.
- **Also:** The test failed now and then, since such an answer lost its `Connection: close`, and the client used the connection again. The header is now passed on.
- **Cost:** None.
- **Test:** `TestAHijackedAnswerHidesNoUnknown` was seen to fail, and passed 20 runs with the race detector.
