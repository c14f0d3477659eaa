# A host in a route's pattern made a retry a mismatch

- **Found by:** a model testing keys across deploys.
- **How it showed:** After a deploy added a host to a pattern, an identical retry got `mismatch: request`, which the Go client takes to mean that nothing ran.
- **Cause:** The host was part of what was asked only if the serving route named one, so that part depended on the build.
- **Fix:** What was asked is the key, method, path, query and body, and nothing else. A host that chooses the route counts as the site, which it nearly always was already.
- **Cost:** None. If the host is an IP address or an `AttemptHeader`, such a retry gets the `credentials` mismatch, which clients treat as unknown.
- **Tests:** `TestARetryGetsItsAnswerAfterItsRouteGainsOrLosesAHost` and `TestAHostThatChoosesTheRouteCountsEvenIfHostsMayChange`.
