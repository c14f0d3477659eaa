# dashboard-figures-mislead

**Found by** a model that watched the dashboard in a browser.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With every node dead, tasks read "Running 3" four minutes later, with no `tasks_late`. | Only a process takes a lost attempt back. | An attempt that is a minute past its time counts as due, and late. | `TestALostAttemptIsDueThoughNoProcessHasNoticed` |
| The header said that failures had ended. | It ignored that no machine was reporting. | It says what is unknown. | `TestFailuresHaveNotEndedWhileMachinesAreUnheard` |
| A build that was judged bad read "regressed". | Any regression replaced the verdict. | A bad verdict stays. | `TestABadVerdictIsNotCalledARegression` |
| Refusals before routing were not in the header's rate, or in `status`. | Both read only the routes. | Both have them. | `TestTheRateCountsRequestsThatHadNoRoute`, `TestStatusShowsRequestsThatHadNoRoute` |

These cost nothing. They were checked by unit tests, and not again on a cluster.
