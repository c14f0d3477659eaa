# checking-read-hides-shared-value

**Found by** a model fixing [a related bug](handed-value-overwrites-readers-change.md), in a unit test. A goroutine other than the handler's reads a record. Two more then run in turn. Each makes a `Get`, ignores it, and `Put`s the first value plus one. The commit lacked one addition.

**Cause.** The check guessed which reads a write might rest on. It also missed the result of an `Update`, one worker that ran both legs, and a value that was handed to a call's goroutines.

**Fix.** A write may rest on any earlier read. A `Put` or `Delete` fails if its record was read and then changed, unless one goroutine did all three. A function may still replace its own change,
since that is what the same lines do to a variable. A call tells its caller if its goroutines replaced each other's changes.

**Cost.** Goroutines that take turns at `Get` and `Put` under a mutex are refused, and must use `Update`. They make the same accesses in the same order as the mistake. So is a `Put` after two goroutines' `Update`s.

**Test.** `TestAValueFromAnotherGoroutineOverwritesNoChange`, which was an expected failure, and `TestAnyReadMayBeHandedToAnyGoroutine`. Both passed 20 runs with the race detector under load.
