# like-net-http

**Found by** a model checking v0.5.0 from outside. `OPTIONS *` got 400, and a header on several lines was not always read whole.

**Cause.** The gateway's own server and parsers differed from net/http.

**Fix.** They agree with it.

**Cost.** None.

**Test.** The comparison with net/http in `e2e/handlers_test.go`. The case passes.
