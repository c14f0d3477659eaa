# handed-value-overwrites-readers-change

**Found by** a model testing the fixes since v0.7.0. A handler read an account, handed the value to a goroutine that `Put` it, and meanwhile called a method that debited it. All of 20 commits lacked the debit.

**Cause.** The [check for lost changes](parallel-calls-lose-change.md) left out the `Get`s of the goroutine that made the change. It also left out the handler's `Get` once the writer had read the record itself.

**Fix.** Both now count.

**Cost.** If a function reads a record, and its goroutines then each `Get` and `Put` it in turn, the transaction fails even if each used the fresh value. So does one in which a goroutine reads and changes a record that another then replaces unread. They must use `Update`.

**Test.** `TestAHandedValueOverwritesNoChange`. [One more shape was fixed later](checking-read-hides-shared-value.md).
