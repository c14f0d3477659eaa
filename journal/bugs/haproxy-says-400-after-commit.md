# The HAProxy file answered 400 to a request that committed

- **Found by:** a model testing the latest fixes.
- **How it showed:** A client sent a whole `POST` and half-closed. It got HAProxy's own 400, and the request committed, 80 times in 80.
- **Cause:** With `option abortonclose`, HAProxy answers a half-close with its page for 400, though it has passed the request on.
- **Fix:** The backends' page for 400 is empty. So the connection ends with no answer, which means `unknown`, as it does behind nginx.
- **Cost:** Such a client still does not get its answer. With a key, it can ask again.
- **Test:** `TestProxiesCallNoRequestInvalidOnceTheyHavePassedItOn`.
