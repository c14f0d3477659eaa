# A large answer was whole before its handler ended

- **Found by:** a tester, which is a model, by reading the work after v0.9.0. A handler declared a length, wrote 400 kB at once, and then stored a record. The client had a clean `200 done`, and the record was never stored.
- **Cause:** A new path sent a large write without copying it. The old loop had left the last piece behind until the handler returned, and only that accident kept the answer from being whole.
- **Fix:** That path keeps the last byte of a declared length.
- **Test:** `TestAnAnswerIsNotWholeUntilItsHandlerReturnsOrFlushes`.
