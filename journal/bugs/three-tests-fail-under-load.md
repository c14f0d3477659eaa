# Three tests failed once each on a very busy host

- **Found by:** a run of `.ci/run` beside other work, at a load average of over 100. The causes are from reading, since none repeated.
- **How it showed:** `TestNonsenseFromANodeStopsNothing` was told that its connection had been replaced. `TestAWriteIsRefusedOnlyIfItCannotHaveArrived` got
  `unknown` for its second write. `TestProxiesResendOnlyWhatNeverRan` got 504 from nginx just after a gateway had closed.
- **Cause:** Each test assumed an order that the product does not promise, and each answer was right. A leaving machine is forgotten only after a commit, by
  when it may have sent other statuses. The store's client had not yet given its connection up, so the second write was sent. nginx sent on an idle connection
  before it saw that closed, so the request might have run.
- **Fix:** The first reconnects if any status of its session has said that it is leaving. The second makes one more write if it was the second that lost
  the connection. In the third, the gateway that dies keeps no idle connection, so that nginx meets the failed connect which the test is about.
- **Cost:** None.
- **Test:** Those three.
