# new-caller-header-runs-key-twice

**Found by** a model following a lead. A retry across a deploy that added `CallerHeader`, or its rollback, was charged again.

**Cause.** The caller is part of a key's name, so builds with different headers stored one request under different names.

**Fix.** A key belongs to the header under which it was first used, and is `unknown` under any other. One record, named by the key alone, decides
that. A build without the header stores its request there, and a build with one stores a binding there before it claims the caller's own record.
The store's conditional write settles a race at the cut, and its expiry ends the rule, so the managers need no history and a deploy no consent.

**What failed.** Two earlier fixes had the managers list the kept builds' headers, and had a gateway fence the key's name under each. That needed the
retry to carry the former header and the former build to be kept, and it mixed the values of different headers. All of it is deleted.

**Cost.** A program with `CallerHeader` makes a third durable write for each keyed request, and stores a second record for twice as long.
Other programs pay nothing. A request that lacks the declared header has a record of its own, which a gateway of v0.5.0 reads as `unknown`.

**Tests.** `TestAKeyRunsOnceAcrossAChangeOfCallerHeader`, `TestARetryWithoutTheFormerCallerHeaderRunsOnce`,
`TestAWriteThatIsOvertakenByAChangeOfCallerHeaderRunsOnce` and `TestABindingOutlivesTheRecordOfItsLastCaller`.
