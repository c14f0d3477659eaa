# The dashboard showed health that was not there

- **Found by:** a model using the page in a real browser, against real clusters.
- **How it showed, and why:**

  | Shown | Cause | Fix |
  | --- | --- | --- |
  | A dead manager or store replica was named only at the bottom, and a stopped shard's servers were green | The top of the page did not look at them, and the page skipped `StoreHealth.Explain` | The page uses `Replica.Healthy`, as `status` does |
  | With every machine dead, programs were "healthy", groups ready, and calls flowed | No report of trouble was taken for health, and the planner's counts stay as they were while it pauses | The status checks the planner's counts against the fleet. The page says "unknown" |
  | A rolled-back build's failures on its new route vanished | The meter listed and kept only the routes of running versions | A route stays for 10 minutes after its last request |
  | 78 failures of 90 after a rollback | The gateway dropped a removed version's counts, and the leader ignored a stopped version's report | Both keep them. On a real cluster, 79 of 79 are shown |
  | 20% failing, of 40% | Two separate counts do not give their union | Gateways count the requests that were done with a 5xx |
  | A regressed version read "good" after a rollback by hand | The regression was only a notice about the serving version | It is logged with the rollout, which also replaces the leader's own memory of it |
  | "None" after a change of leader | Counts are the leader's soft state | The status says when the leader began, and the page that earlier requests are unknown |
  | A route that hung looked idle | Only requests that had ended were counted | The judge's accounts already report those that wait |
  | No standby; headings scrolled away; the focus moved | The focus was restored by its position among all links | It is restored by the link's target |

- **Found while looking at the fix:** A dead manager and a dead store replica were merged into one notice, with the advice for the first. `status` did the same.
- **Not chosen:** Logging the counts, so that they outlast a leader. That would be a write every few seconds, to keep what the nodes' metrics already have.
- **Cost:** While gateways of v0.6.0 remain, their share of failures is still the larger of the two counts. A report that is in flight when a leader dies is lost.
- **Tests:** `e2e/dashboard_health_test.go`, `TestTheDashboardFollowsARealCluster`, `TestARemovedVersionsLastRequestsAreReported`, and those of `manager/traffic`.
