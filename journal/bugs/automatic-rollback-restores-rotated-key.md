# automatic-rollback-restores-rotated-key

**Found by** reading the manual of v0.6.0, which admitted it. A deploy brought a bad binary and a new key, and its rollback brought the old key back.

**Cause.** The runtime's rollback took the earlier file whole, since the new settings might be the fault. That was a guess.

**Options.** Never restoring settings would leave a bad setting serving, which is caught today. A type that marks secrets protects only those
who use it.

**Fix.** The rollback keeps the serving settings, as an operator's does. If they differ from the earlier ones, that rollback is judged against the
last good version, and a bad verdict on it restores the earlier file. A value thus returns only when the new settings have failed with a good binary.

**Cost.** A deploy that changes both binary and settings cannot go back to its standby. If its settings are the fault, it takes two rollbacks. So it does if
the earlier binary [rejects a new value outright](kept-settings-block-automatic-rollback.md).

**Tests.** `TestAnAutomaticRollbackKeepsARotatedKey`, `TestEarlierSettingsReturnOnceTheLaterHaveFailedWithTheEarlierBinary`.
