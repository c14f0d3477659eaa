# Open: a backlog of requests hides a leak from the judge

- **Found by:** [a check of the judge](../check-the-judge.md#on-real-processes), with a compiler on the cluster's cores.
- **Cause:** A process reports no growth for 30 s while it has far more goroutines than usual, so that it is [not replaced for a backlog](long-backlog-is-taken-for-leak.md). A new process takes at most 64 to be usual, so by the code about 200 are enough,
  even if they never queue. The judge's watch ends after 10 s unless some growth has been reported.
- **Why it is not fixed:** If the judge were given that growth, a backlog that grows behind a failing store would look like a steady leak, and a good build would be rolled back after 20 s.
  If the watch only stayed open, the leak would first show after 33 s, which leaves too little time to prove a pace. Neither option was built. A fix has to measure the memory for each goroutine.
- **Test:** `TestALeakBesideASteadyBacklogIsReportedWithinAWatch`, as an expected failure.
