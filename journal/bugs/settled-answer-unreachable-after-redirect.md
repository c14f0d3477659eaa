# settled-answer-unreachable-after-redirect

**Found by** a model testing the clients. `Settle` returned true, and the retry stayed `unknown`.

**Cause.** The redirect that leads to the settled hop had expired.

**Fix.** A redirect is kept for as long as its key. Making it part of the key would also have kept it through a loss of writes.

**Cost.** A redirect's answer takes disk for 6 hours, not 10 minutes.

**Test.** `TestARedirectIsKeptAsLongAsItsKey`. `TestOnlyOneFollowerOfARedirectRuns` now expects the redirect where it expected `unknown`, and the same number of runs.
