# An automatic rollback revived a rotated key

- **Found by:** a model testing what the manual admits.
- **How it showed:** A bad binary came with a rotated key and without an optional setting. After its rollback the leaked key worked again, with no notice.
- **Cause:** A rollback took its values from one file. Whenever the serving file would not do, the runtime took the whole earlier one.
- **Fix:** The files are merged again, as they were before [that was simplified](../less-code.md): what only the earlier binary knows has its earlier value. The five cases of the tests that had been eased to a refusal expect the merge again.
- **The same mistake elsewhere:** The whole file also came back if the earlier binary rejected one value, or if one flag was the fault. Nodes are now asked which values the binary rejects, and only those go back. Then flags, numbers and durations do, and texts only last. A notice names the texts.
- **Cost:** About 250 lines. A release with a bad text beside a changed number takes one more rollback, and a rejected value adds a few runs of the binary.
- **What is left:** [A bad text takes a rotated key back with it.](bad-text-setting-revives-rotated-key.md)
- **Tests:** `TestAnAutomaticRollbackPutsBackNoMoreSettingsThanItMust`, `TestOnlyTheSettingsThatABinaryRejectsArePutBack`, `TestARollbackCarriesTheSettingsThatItsBinaryKnows` and `TestARollbackGivesNoItemAnothersSetting`.
