# checking-read-hides-shared-value

**Open. Found by** a model fixing [a related bug](handed-value-overwrites-readers-change.md), in a unit test. A goroutine other than the handler's reads a record. Two more then run in turn. Each makes a `Get`, ignores it, and `Put`s the first value plus one. The commit lacks one addition.

**Cause.** A goroutine that has read a record is held only to its own reads and to the `Get`s of its handler, method or body.

**Why it is open.** Goroutines that each `Put` the value of their own `Get` make the same accesses in the same order, and lose nothing. The runtime could only refuse both. That would fail every transaction whose goroutines take turns at a record under a mutex, so it was not done.

**Test.** `TestAValueFromAnotherGoroutineOverwritesNoChange` is an expected failure. `TestGoroutinesMayReadAndPutInTurn` shows what a refusal would break.
