# The dashboard is green while thousands of requests wait (open)

- **Found by:** a tester, which is a model.
- **How it shows:** At 150 requests a second for a handler that holds a mutex for 100 ms, over 2,000 waited and every client timed out.
- **Cause:** `newRouteTable` calls a route hanging only if none of its requests has ended lately. Admission does not see a wait inside a handler, which the test does not show.
- **Test:** `TestThePageIsNotGreenWhileThousandsOfRequestsWait` is expected to fail.
