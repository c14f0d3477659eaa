# A new leader showed too high a rate of requests

- **Found by:** a model that watched the dashboard in a browser.
- **How it showed:** A steady 50 requests a second read 87 after a change of the managers' leader, for up to 20 s.
- **Cause:** A node's first report to a leader also has the requests of the time without one, but its length is counted from the connection. The planner read the same wrong rate.
- **Fix:** The first report of each connection counts in totals, failures and latencies, but in no rate, and the planner does not get it.
- **An option that lost:** The node could give the report's true length. The judge would then take that time as watched, and nodes of v0.7.0 would stay wrong.
- **Cost:** A new leader's planner hears of each machine's traffic about a second later.
- **Test:** `TestASteadyRateStaysSteadyAfterAChangeOfLeader`, which was an expected failure. It covers the meter, and not the choice of which report is the first.
