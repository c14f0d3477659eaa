# Fixed: a hanging release was reported as tried

- **Found by:** a tester, which is a model, before any release had it. A release hung on one request in ten of a route with a timeout of a minute. It was reported as tried, and cut to.
- **Cause:** The cut waited 45 s whatever the timeout, and the report left out overdue copies of a route that had other samples.
- **Fix:** A copy has its route's timeout or a minute, whichever is less, and the cut waits for that. The report counts overdue copies.
- **Tests:** `TestTheCutWaitsForAnOverdueCopyToReachALongTimeout`.
