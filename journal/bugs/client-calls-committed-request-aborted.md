# client-calls-committed-request-aborted

**Found by** a model testing clients. Under an errgroup, a payment that committed was reported as `ErrAborted`, and so was made twice.

**Cause.** The transport read the outcome from its cause's chain. That cause may be the context's, which an errgroup sets to another request's error.

**Fix.** The outcome comes from what this request's attempts were told. The cause still matches whatever else it did, but no outcome. That holds for the errors of a response's body too.
The store in a program's own process had the same mistake, and now reports `ctx.Err()`.

**Cost.** None.

**Test.** `TestAnotherRequestsOutcomeIsNotThisOnes`, `TestABodyThatIsCancelledReportsNoOtherRequestsOutcome`, `TestACommitWhoseContextHasEndedFreesItsLocks`.
