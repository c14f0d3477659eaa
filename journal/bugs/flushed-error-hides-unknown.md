# A flushed error hid an unknown call

- **Found by:** a model testing clients.
- **How it showed:** A handler flushed a 402 with a length after an unknown call, and the client got it whole as `done`.
- **Cause:** The outcome was judged only when the handler returned.
- **Fix:** An error is not flushed while anything is in doubt, and its body is dropped once an outcome is unknown.
- **Cost:** Such an error reaches the client only when its handler returns.
- **Test:** `TestAnErrorAfterAnUnknownCallIsNeverStreamed`.
