# curl sent a POST again when its gateway died

- **Found by:** a model reviewing the known issues.
- **How it showed:** With no proxy, a node died under a POST without a key, on a kept connection. curl sent it to the name's other address, and was charged twice in 7 or 8 tries of 10.
- **Cause:** curl and Chromium take a kept connection that ends with nothing read for one that was already closed. The gateway cannot tell the repeat from a second order.
- **Fix:** They are sent a `100 Continue` before the handler starts, and a route can require a key. [What is left is a contract](../clients-own-resend.md).
- **Wrong guesses:** We expected every client to ignore a 100, and Chromium to report an error after one. Neither holds.
- **Tests:** `TestNoStockClientPaysTwiceOrIsToldThatItHasPaid`, which fails without the fix, and `TestRequireKeyHoldsBehindAnyGateway`.
