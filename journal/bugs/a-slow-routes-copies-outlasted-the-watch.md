# A slow route's copies outlasted the watch

**Found by** a trial of bad releases, before the feature was released. A wrong price in 2% of Larkspur's charters, which take 2 s, reached its cut.

**Cause.** A sample that differs runs four rounds of three copies, and was tallied only after the last. That took 24 s, and the watch ends at 25 s.

**Fix.** A node tallies each round as it ends, and starts the samples of slow requests first.

**Test.** `TestASlowRequestsRoundsAreTalliedOneByOne`, in internal/agent/mirror.
