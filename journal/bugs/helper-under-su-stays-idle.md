# A helper that ran as another user stayed in the idle class

- **Found by:** a model, with a program whose `open` started helpers in ten ways, on a node that ran as root.
- **How it showed:** After the cut, the helpers behind `su`, `runuser` and `setpriv` were still `SCHED_IDLE`, and stayed so. So did a daemon whose node was killed during a rollout.
- **Cause:** The node knew a version's programs by a mark in their limits. PAM resets those, and reading another user's takes `CAP_SYS_RESOURCE`. A new node knew nothing of the last one's marks.
- **Fix:** An idle process that shows no mark takes that of its nearest marked ancestor, as `/proc` gives it. A mark also names its node, and a node that starts releases those of dead ones.
- **Tests:** `TestAHelperWhoseLimitsWereResetLeavesTheIdleClass` and `TestANewNodeReleasesWhatOnlyADeadOneLeftInTheIdleClass`.
- **A second fix:** A program that both passes through `su` and detaches itself has neither mark nor ancestor. It does keep its timer slack, so the node now adds up to 4 µs to that as a short mark
  (`TestADaemonWhoseLimitsWereResetLeavesTheIdleClass`). Releasing every idle process that began during the rollout would also raise the priority of the host's own jobs.
  Making the program a subreaper would leave it with zombies.
- **A third fix:** The short mark takes `CAP_SYS_NICE`, and does not name the node, so such a daemon stayed idle if its node lacked that capability or died in mid-rollout.
  A node without it now uses the class only if its programs cannot change their user, as under the shipped unit. A node that starts releases every short mark that no running node's idle process has.
  The tests are `TestANodeThatCouldLoseADaemonDoesNotUseTheIdleClass` and `TestANewNodeReleasesADeadOnesDaemonWhoseLimitsWereReset`. Both passed 20 times under load. Both failed without the fix, but the second in only one run of three, presumably since fixed nodes were starting on the same host, and any of those releases its daemon.
- **Cost:** In a container that has only the `RLIMIT_NICE`, requests may again queue behind a starting version's turns.
