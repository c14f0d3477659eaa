# body-times-out-behind-earlier-goroutine

**Found by** a model checking how features meet. A body waited for a goroutine that had been started just before it with the outer context, and ran out of time, 5 times of 5. Nothing was written, and both errors named the cure.

**Cause.** A step on the outer context [waits for the open body](../outer-context.md).

**Open, since no rule can tell these two histories apart.** In both, an older goroutine makes a call with the outer context while the body is open, and the body waits for the result.

1. The call fetches a quote, and is meant to be independent.
2. The call charges the customer, and is meant to be a part of the transaction.

Running it outside keeps the charge of the second after an abort. Running it inside undoes, at an abort, writes of the first that were reported as made. So both fail, until `state.Outside` or the body's context says which it is.
A read is no different. If it is a part, it must see the body's writes and be checked at the commit. If it is independent, it must do neither.

**Test.** `TestABodyCanWaitForAnEarlierGoroutine`, which is expected to fail.
