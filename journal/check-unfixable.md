# A check of the bugs that were called unfixable

Some bugs became [contracts or assumptions](../docs/guarantees.md), mostly because a right program and a wrong one make the same calls. A model that wrote none of Placewell checked each such argument
that can lose data or answer wrongly. It read the arguments and the code, and wrote a test where none showed the bug. It built no fix, so the costs below are estimates.
Old disks, snapshots of memory, `recover`, standbys, `OlderVersionsGone` and revocations were left to others.

## Arguments that stand

| Bug | Why no rule ends it | Test |
| --- | --- | --- |
| [A pool's worker outlives an abort](transaction-contract.md) | Some context must let independent work commit, and a channel hides whose work it is. A goroutine's ancestry does not help, since the worker is older than the body. | `TestAnOperationBelongsToTheTransactionOfItsContext` |
| [A value from another goroutine's older read](transaction-contract.md) | The test runs the right and the wrong program, with equal calls and values. A write that had to name its read could still be given any value. | `TestAWriteStoresTheValueThatItIsGiven` |
| [A client's own resend of a POST](clients-own-resend.md) | The repeat has the bytes of a second order, and early bytes can be lost with the gateway. The contract is no wider than the bug: curl pays twice as soon as it has another `User-Agent`. | `TestAClientThatResendsAPostByItselfPaysOnce`, new |
| [A stale derived field](derived-fields.md) | The formula is only in the build that is not running, and an agreed price must be kept by the very same write. | `TestAWriteLeavesAFieldThatItsVersionLacksEvenIfThatIsDerived` |
| [Equal tasks, one in each attempt](task-ids.md) | A retry that goes on and one that repeats make the same calls. Only a name for every send would end it, and that was built and refused right programs. But see the first row of the next table. | `TestEqualTasksThatAreSentOneInEachAttemptHaveTheirOwnIDs`, new |
| [Node's `fetch` behind nginx](bugs/proxys-own-close-hides-broken-stream.md) | The bytes that reach Node show the break, and nginx writes them. The flaw is Node's, and 26.2 lacks it. A test of it would depend on the installed Node, so none was added. | `TestAnNginxThatIsLeavingEndsNoBrokenStreamCleanly` shows the bytes |
| [A key that was never backed up](../docs/continuous-backup.md) | Nothing that survives knows of the key, and the restore needs `--accept-data-loss`. To ship each claim before its request runs would be a synchronous replica, and not a backup. Telling `unknown` to an unused key with `Retry-Attempt` would cover only clients that send it. | `TestAKeyThatWasNeverBackedUpDoesNotRunAgain`, new |
| [A new element inherits hidden bytes](never-guess-bytes.md#what-no-rule-can-end) | Renaming the element gives the same value. To refuse both would stop every edit beside such a value after a rollback. | `TestAnEqualValueInANewElementIsTakenForTheOneThatWasRead` |
| A record that is deleted and put again loses them | The read, the deletion and the write may be in three requests. So a rule would have to refuse every deletion of such a record. | `TestARecordThatIsDeletedAndPutAgainHasWhatItsVersionRead` |
| A copy under another key lacks them | The value holds no trace of its record, and an equal one for another customer must not get its bytes. | `TestACopyUnderAnotherKeyHasWhatItsVersionRead` |

## Arguments that leave a fix to try

These are open bugs, and should not be called unfixable.

| Bug | What the argument misses | The fix that is left | Test |
| --- | --- | --- | --- |
| [Equal tasks of a sender with `Retries`](bugs/retry-gets-past-refused-equal-task.md) | It says that the instalments are refused at the second, so that the program never ships. But that refusal is retried like any failure, and each attempt then sends one. All get one ID with no fault, and the sender succeeds. | Let an attempt give up at once if it was refused a task equal to one that it is known to have stored. | `TestARetryDoesNotGetPastTheRefusalOfAnEqualTask`, new |
| [A forged plain cursor](bugs/cursor-shows-key.md) | The only obstacle is a signature. A right program has called `CursorAt`, and a forger has not. | This one has since been made. `CursorAt` has a context and a group, and seals. Plain cursors are refused, with a separate call for those that v0.8.0 stored. | `TestACursorThatAClientMadeUpIsRefused`, new |
| [A false `Contained`](contained-modules.md) | The runtime cannot tell a false declaration from a true one, but it need not. The harm comes from running copies in processes that serve, or will. | Run copies in processes of their own, which reach only their node and are then thrown away. That ends work in memory and effects over the network. It costs two more starts of each module, and cannot try a module that needs the network to open. | `TestACopyRepeatsNoOutsideEffectOfAModuleThatIsFalselyContained`, new |
| [The order of shards in a restore](backup-order.md) | It proves only that no design without waits does better. | The barrier in its own table of options is exact. It holds answers each second, and restores only whole seconds. Withholding a dead leader's instants since its last reading would end the unchecked second by itself. | `TestARestoreKeepsTheOrderOfWritesThatAreMillisecondsApart`, new |
