# remark-turns-signals-off

**Found by** a model testing the operator's tools. A build that booked nothing was called good, because another route had a cold cache.

**Cause.** Signals were skipped beside any other finding, even a remark that lets a version stand.

**Fix.** Only a finding that keeps the version from being good skips them.

**Cost.** None.

**Test.** `TestSignalsAreJudgedBesideAColdCache`.
