# checking-read-hides-shared-value

**Found by** a model fixing [a related bug](handed-value-overwrites-readers-change.md), in a unit test. A goroutine other than the handler's reads a record. Two more then run in turn. Each makes a `Get`, ignores it, and `Put`s the first value plus one. The commit lacked one addition.

**Cause.** The check guessed which reads a write might rest on. It also missed the result of an `Update`, one worker that ran both legs, and a value that was handed to a call's goroutines.

**Fix.** A write may rest on any earlier read. A `Put` or `Delete` fails if its record was read and then changed, unless one goroutine did all three. A function may still replace its own change,
since that is what the same lines do to a variable. A call tells its caller if its goroutines replaced each other's changes.

**Cost.** A `Put` is refused after two goroutines' `Update`s, and after turns at a record that some other goroutine has only read.

**A wrong guess.** The rule at first also refused goroutines that take turns at `Get` and `Put`. That failed a correct booking, whose two debits run one after the other on goroutines.
So a read on which its own goroutine has written does not count against another that has read for itself. These two histories then both commit, and have the same accesses in the same order:

1. One goroutine reads and writes. Another then reads, and writes that value plus one.
2. One goroutine reads, writes, and hands on the old value. Another then reads, drops what it got, and writes the old value plus one.

**Test.** `TestAValueFromAnotherGoroutineOverwritesNoChange`, which was an expected failure, and `TestAnyReadMayBeHandedToAnyGoroutine`. Both passed 20 runs with the race detector under load.
The second history is now [a contract](../transaction-contract.md), which `TestAWriteStoresTheValueThatItIsGiven` tests.

## Why the second history is not refused

**The values do not tell them apart.** Let the record start at 0. In the second history, the accesses are `Get` 0, `Put` 1, and on another goroutine `Get` 1, `Put` 1. Two correct legs that each raise the record to at least 1
make just those accesses. So any rule that refuses the one refuses the other.

**Refusing both was tried,** by allowing no turns. The expected failure then passes. But the plain booking of the case `parallel-calls-lose-change` fails, as do all of 20 bookings whose workers share debits under a lock.
Both are correct by the manual of v0.7.0, and the first has only whole calls, one after the other.

**That would not remove the mistake either.** One goroutine can read, write, read again and write what follows from its first read. To refuse that is to refuse a second `Put` of any record, and so two calls in a row of one method.
In each of these histories nothing overlaps, every `Get` returns the latest write, and every `Put` stores what it was given. The commit is what the same lines would leave in a variable.
