# A slow store made a key `unknown` though nothing ran

- **Found by:** a model that read the code of [overlapped claims](../overlapped-claims.md).
- **How it showed:** With a `CallerHeader`, a request whose binding took nearly all of its `Timeout` was `unknown`, and so were its retries. It should have been `refused`.
- **Cause:** A process needs 100 ms to refuse a request whose claim does not come. The gateway compared that with the route's whole `Timeout`.
- **Fix:** It compares it with the time that the request has left.
- **Test:** `TestASlowStoreRefusesARequestWhoseBindingTookMostOfItsTime`.
