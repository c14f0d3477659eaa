# new-caller-header-runs-key-twice

**Found by** a model following a lead. A retry across a deploy that added `CallerHeader`, or its rollback, was charged again.

**Cause.** The caller is part of a key's name.

**Fix.** The managers tell gateways the headers of the other builds that they keep. A request claims its own name, and then fences the key's name under each
other header, with a tombstone that earlier versions may not claim. If a request has used that name, the retry gets `mismatch`. Only reading the former
name would race with the old version's claim at the cut.

**What remains.** A retry that has lost the former header cannot be recognised, nor can one whose build is more than seven deploys back. So the deploy still needs `--allow-breaking`.

**Cost.** One more durable write for a keyed request, while the managers keep a build with another header.

**Tests.** `TestAKeyRunsOnceAcrossAChangeOfCallerHeader`, `TestAClaimThatIsOvertakenByAChangeOfCallerHeaderRunsNothing`, `TestGatewaysAreToldOfTheOtherBuilds` and `TestAChangeOfCallerHeaderNeedsConsent`.
`TestARetryWithoutTheFormerCallerHeaderRunsOnce` is expected to fail.
