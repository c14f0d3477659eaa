# The comparison with net/http failed on a busy machine

- **Found by:** a model repeating the tests, at a load average of about 160 on 32 cores.
- **How it showed:** In `TestHandlersBehaveAsUnderNetHTTP`, a client that half-closed was refused as overload. In the same run, a case's handler was never seen to end.
  Three copies of the test beside 16 busy loops on three cores repeated the refusals.
- **Cause:** The test was wrong to assume that a gateway never limits its route. A gateway that logged each refusal showed two kinds, and both are meant. A waiting
  request whose client has half-closed is taken to have left. Enough of those put the gateway in a hurry, and it then refuses others at once.
  The test ignores the response to a client that leaves, so such a refusal would explain the second symptom, which the first log cannot prove.
- **Fix:** The cases that half-close or leave run alone, so they wait for no other request. No refusal is excused.
  An earlier fix sent a refused request again while the host's load was high, which would have hidden a wrong refusal there.
- **Not done:** To keep a half-closed request in line would also keep those of clients that have left, which is what feeds an overload. docs/http.md now states the refusal.
