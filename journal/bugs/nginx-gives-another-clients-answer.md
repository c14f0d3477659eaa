# nginx-gives-another-clients-answer

**Found by** a model testing the clients. Behind the shipped nginx.conf, users got one another's pages and cookies.

**Cause.** nginx takes a 103 for the answer to a HEAD, and pools the connection while the real answer is still to come.

**Fix.** Over HTTP/1 the gateway sends no interim response but a `100 Continue` that was asked for.

**Cost.** No Early Hints over HTTP/1.1. Browsers use them only over HTTP/2.

**Test.** `TestAnHTTP1ProxyIsSentNothingThatItCouldMistakeForTheEnd`. The comparison with net/http in `e2e` now expects that difference.
