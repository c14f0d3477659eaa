# failed-list-commits-half

**Found by** a model testing the fixes since v0.7.0. An Atomic handler wrote a debit, got an error from `List` or `Scan`, and returned with no answer. The debit was committed.

**Cause.** Those errors never reached the transaction, nor did any from a step with `state.Outside`.

**Fix.** Every operation, call, `Atomically` and `Settle` reports its error to the function that took the step, whichever context it used.

**Cost.** A handler must write a status if its work with `state.Outside` may fail.

**Test.** `TestAnAnswerThatIsNoClearYesCommitsNothing`.
