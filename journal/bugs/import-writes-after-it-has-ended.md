# An import went on writing after it had ended

- **Found by:** a tester, which is a model.
- **How it showed:** A partition cut the importing process off, the command finished elsewhere and exited with 0, and the program raised every price. When the network healed, about 3,000 of 20,000 went back.
- **Cause:** The command repeated a batch with no answer, and nothing fenced the first attempt, which began every line even after others had failed.
- **Fix:** An import writes as a holder, which the command dismisses before it goes on or ends. A batch begins no line once one has failed. See [the design](../import-and-export.md).
- **Test:** `TestABatchWithNoAnswerCannotWriteLater`, `TestTheStoreRefusesAnImportsDismissedHolder` and `TestABatchBeginsNoLineOnceOneHasFailed`.
