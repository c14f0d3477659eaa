# The Go client could not resume the answer of a connect-go call

- **Found by:** a model testing the Go client.
- **How it showed:** A connection broke in the middle of a stored answer. The call ended with `ErrUnknown`, over HTTP/1 after a minute of retries. Nothing ran twice.
- **Cause:** To resume, the client called the request's `GetBody` after `RoundTrip` had returned. connect-go has released its payload by then, and any
  caller that reuses a buffer would have had other bytes sent.
- **Fix:** The client keeps its own copy of each keyed body, up to the gateway's limit of 8 MiB. A larger one has no stored answer, and still uses `GetBody`.
- **Cost:** One copy of the body, for as long as the response is kept.
- **Test:** `TestAnAnswerIsResumedAfterItsRequestIsReleased` failed before the fix. `TestABodyThatIsTooLargeToKeepIsSentByGetBody` guards the larger ones.
