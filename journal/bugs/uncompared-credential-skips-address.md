# A credential that was not compared turned off the check of the address

Found by a model, by reading. With `CredentialHeader("Cookie")`, a request whose only cookie was an `AttemptCookie` was taken to name its caller, so
any address got its answer. The reverse failed too: a visitor's first request had no cookie, and its retry with the answer's cookie was a mismatch.
`CredentialHeader("User-Agent")`, which only asks for an exact match, turned the check off for every request. And `CredentialHeader("X-Forwarded-For")`
did nothing beside a `CallerHeader`, though the manual said that every retry must then keep its address.

Only a credential that is in the fingerprint now stands in for the address, and a header that may normally change in part is none.

Tests: `TestOnlyACredentialThatIsComparedStandsInForTheAddress`, `TestAVisitorsRetryMayHaveGainedItsFirstCookies`.
