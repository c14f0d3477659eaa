# jsonrpc-1-error-commits

**Found by** a model testing the fixes since v0.7.0. An error from Go's own `net/rpc/jsonrpc` committed its Atomic route.

**Cause.** Only the form of JSON-RPC 2.0 was known, and only as the whole body.

**Fix.** That of 1.0 is known too. So are responses that follow one another, as lines, events or parts.

**Cost.** None.

**Test.** `TestAnAnswerThatIsNoClearYesCommitsNothing`.
