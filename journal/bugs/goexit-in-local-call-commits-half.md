# goexit-in-local-call-commits-half

**Found by** a model testing situations from public bug reports. A local method wrote a debit and called `runtime.Goexit`, and the debit was committed alone.

**Cause.** The call's error was still nil when its deferred cleanup ran.

**Fix.** The error is a failure until the method has returned.

**Cost.** None.

**Test.** `TestAMethodThatEndsItsGoroutineFailsItsTransaction`.
