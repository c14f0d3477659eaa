# h2c-upgrade-bypasses-keys-and-cut

**Found by** a model testing the clients. One key made three orders, and the old build answered after the new one.

**Cause.** A handler in `h2c.NewHandler` took up `Upgrade: h2c`, and served the client's whole connection inside one request.

**Fix.** The gateway removes any offer of HTTP/2 from `Upgrade`, with `HTTP2-Settings`.

**Cost.** Such clients stay on HTTP/1.1.

**Test.** `TestAHandlerIsNotOfferedHTTP2`.
