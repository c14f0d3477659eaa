# An identical retry got a mismatch across an upgrade

- **Found by:** a model testing a mixed fleet, and another that sent the upgrade's retries to a host name.
- **How it showed:** A retry got `mismatch` if the other release had stored its key and it had a site, `Baggage`, a multipart form or validators.
  `placewell lookup` said that such a retry would get the answer.
- **Cause:** The releases make different fingerprints of those requests, and each took any difference for another request.
- **Fix:** A difference proves nothing across releases. A key that v0.5.0 stored is `unknown` to a request that does not match it, and `lookup` says so.
  An answer that v0.5.0 would not match is stored in the format that it reads as `unknown`.
- **Why not a replay:** v0.5.0 recorded no site or baggage, so replaying could give one tenant another's answer.
- **What remains:** The claim, and an outcome of `unknown`, stay readable so that an earlier program can settle them. An old gateway says `mismatch: credentials` for those.
- **Tests:** `TestAKeyOfV05NeverRunsAgainAndIsReplayedOnlyToItsProvedCaller`, which now wants `unknown`, `TestAnAnswerThatV05WouldCallAMismatchIsUnknownToIt`
  and `TestLookupPromisesNoReplayThatAGatewayWithholds`.
