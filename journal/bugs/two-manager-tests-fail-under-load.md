# Two tests of the manager failed once each

- **Found by:** a run of `.ci/run`, while the race tests of every package and a fault scenario shared the host.
- **How it showed:** `TestAbortWorksOnlyBeforeTheCut` was told that its version had been cut to. `TestANewLeaderAwaitsTheModuleOfARestartingNode` met its known
  bug in its set-up.
- **Cause:** Both had short leases. The first must abort within about a lease of the scheduling, and its log shows a stall of seconds. In the second, a stall
  made the leader take its machines for unheard and hand over, which is that bug's trigger.
- **Fix:** Both have a lease of 10 s. The second no longer asserts that a machine which joins before its own election awaits the module, since any earlier
  election breaks that. A test with one manager asserts it instead.
- **Cost:** The first takes about 10 s longer.
- **Test:** Those two, which then passed 20 runs side by side on 8 cores. Another model [reviewed them](../changed-tests.md).
