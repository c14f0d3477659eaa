# A bad argument was retryable only in another process

- **Found by:** a model testing calls.
- **How it showed:** A remote call whose argument did not decode was resent for 3 s, and ended as a refusal without its cause.
- **Cause:** The callee refused it.
- **Fix:** It is returned as the call's error, as it is locally.
- **Cost:** None.
- **Test:** `TestABadArgumentMeansTheSameInAnotherProcess`.
