# The end of one test's program failed a request of another test

- **Found by:** A model, which looked for tests that fail now and then, and saw that one package had left Go's default HTTP client to avoid this.
- **Cause:** `placewelltest` served with an `httptest.Server`, whose `Close` also closes the idle connections of `http.DefaultTransport`. Go's client calls a
  connection idle just before it hands over a response that has no body. So a parallel test's `http.Post` could fail with "CloseIdleConnections called".
  Users' tests were as open to this as ours.
- **Fix:** `placewelltest` runs the gateway's server itself, and touches no client.
- **Test:** `TestTheEndOfOneProgramFailsNoRequestToAnother` forces that order. It failed three times of three before the fix.
