# Under the race detector, a method sometimes got a zero argument

- **Found by:** a model, when a new test of transactions failed in about one of 10,000 remote calls.
- **How it showed:** The method ran with the zero value, and with no error.
- **Cause:** The codec keeps a value on the stack by passing its address through a number. With `-race`, the compiler adds a call between the two conversions.
  If the stack grew in that call, the value was decoded into the old stack. An ordinary build has no call there.
- **Fix:** The conversions are in a function that is not instrumented.
- **Test:** `TestAValueIsReachedWhereverItsStackMoves`, under `-race`.
