# A starved store did not ask for hosts

- **Found by:** a model tracing a scenario that failed on a busy host. v0.6.0 has it.
- **How it showed:** With twelve busy loops on its two cores, a slow shard raised no `store_needs_hosts` until 15 s after they ended.
- **Cause:** One reading under 0.05 cores made a leader idle, and started the 15 s again. The starved leader got 0.03 to 0.04.
- **Fix:** The bound shrinks with the share of time in which the server is stalled, and must be met for 3.5 s.
- **Test:** `TestAStarvedLeaderIsNotTakenForAnIdleOne`. `TestTheLeadLeavesASlowServerAndFailsNothing` is unchanged.
