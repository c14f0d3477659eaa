# dashboard-hides-backup

**Found by** a model that watched the dashboard in a browser.

**Symptom.** The page looked the same with a good backup as with none, showed "Conditions none" beside a broken one, and called a mended one broken for 30 s more.

**Cause.** The page had only a banner for the problem, and a failed pruning stayed a problem until its next try.

**Fix.** The page shows the backup's age below the shards, a problem is also a condition and has an alert, and bases and pruning are tried again as soon as the log goes on.

**Cost.** None.

**What failed.** The age was first in the header, which then took two rows, so a large cluster's page no longer fitted two screens.

**Test.** `TestThePageTellsAGoodBackupFromABadOneAndFromNone`, `TestAMendedTargetIsSoonNoProblem`.
