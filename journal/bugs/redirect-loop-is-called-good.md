# redirect-loop-is-called-good

**Found by** a model checking v0.6.0 from outside. A build that answered every request of a route with a 307 to the same URL was "no worse",
and `deploy` exited with 0.

**Cause.** Any status under 400 counted as an answer.

**Options.** Spotting a redirect to the request's own URL would miss a loop of two, and a redirect of everyone to the sign-in page. Counting
redirects as rejections would have been one line, but a route that always redirects, as a form's POST does, could then have turned to 4xx unseen.

**Fix.** Redirects are a share of their own, and are judged as rejections are. They still count as answers, so their latency is compared. A gateway of
v0.6.0 does not count them, which would have made such a form look like a rise from 0 to 100% just after an upgrade. So they are not compared
with a version on which such a gateway has reported.

**Wrong guess.** Adding one more draw to the judge's model changed every seed's random stream, and an unrelated test failed. The model now takes
the redirects from the answers.

**Tests.** `TestBadBuildsAreUndone/one_route_redirects`, `TestARouteThatAlwaysRedirectsIsNoWorse`, `TestEveryRequestHasOneFate`.
