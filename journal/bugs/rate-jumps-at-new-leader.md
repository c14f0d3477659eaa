# rate-jumps-at-new-leader

**Found by** a model that watched the dashboard in a browser.

**Symptom.** A steady 50 requests a second read 87 after a change of the managers' leader.

**Cause.** By reading, a node's first report to the new leader has the requests from before it led, and the rate divides by the time since that report. It passes within 20 s.

**Still open.** No fix was tried, for lack of time.

**Test.** `TestASteadyRateStaysSteadyAfterAChangeOfLeader` is an expected failure.
