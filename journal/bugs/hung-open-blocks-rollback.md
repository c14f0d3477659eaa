# hung-open-blocks-rollback

**Found by** CI, in `TestOneModulesOutageDoesNotBlockARollback/hangs_true`. `rollback` waited for 100 s with `cache` at "1 of the 2 replicas".

**Cause.** An `open` that had outlasted its allowance counted as hung only once its whole process used under 20 ms of CPU in a second, and got up to 120 more
seconds otherwise. The test's `open` polls a file every 20 ms, which is near that limit on a busy host, so one machine of three excused the module and two did
not. In production any polling, or any other module's work, would have held a rollback for two minutes. The test passed 22 times of 22 as it was. With the poll
at 2 ms the rollback hung in the same way at the first try. My first guess, that a process got its slot before `OpenWithin`, was wrong: both come in one message.

**Fix.** The reading of CPU is gone, and the allowance alone decides. That reading had protected an `open` that is only slow, whose rollback would be dropped if it
left no route. Such a rollback now waits for 2 minutes before it is dropped.

**Cost.** A module that needs over twice its earlier time has its calls refused until it opens. A rollback that can serve no route is dropped after 2 minutes, not 2 s.

**Tests.** `TestAnOpenThatHangsIsExcusedInABusyProcess` and `TestARollbackWithNoRouteLeftWaitsForASlowOpen`.

The end-to-end test also failed in 2 of 25 runs on an overloaded host, waiting for *every* notice to go while the shard's leadership moved for lack of CPU. I took that
to have been `store_needs_hosts`; a later run printed `shard_leader_changed`. It now requires that `module_down` is raised, and that all but those two go.
