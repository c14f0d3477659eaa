# method-misses-callers-write

**Found by** a model that had not written the code, by reading. It was never released.

**Cause.** A call may overtake a record's first write, and its method then waits until the transaction has written the key. But a handler learns of a remote call's writes only from the reply.
So if a call that was still running had written the record, the handler took its own `Put` for the first. The next method saw the other call's value, and the `Put` could then land on top of that method's `Update`.

**Fix.** A write counts as the first only if no remote call is running when it begins.

**Tests.** `TestAMethodDoesNotTakeAnotherCallsWriteForItsCallers`. `TestACallOvertakesAWriteOnceTheEarlierCallsHaveEnded` shows that the gain is kept.
