# dashboard-hides-backup

**Found by** a model that watched the dashboard in a browser.

**Symptom.** The page looked the same with a good backup as with none, showed "Conditions none" beside a broken one, and called a mended one broken for 30 s more.

**Cause.** The page had only a banner for the problem, and a failed pruning stayed a problem until its next try.

**Fix.** The header shows the backup's age, a problem is also a condition and has an alert, and bases and pruning are tried again as soon as the log goes on.

**Cost.** None.

**Test.** `TestTheHeaderTellsAGoodBackupFromABadOneAndFromNone`, `TestAMendedTargetIsSoonNoProblem`.
