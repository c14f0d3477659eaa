# A helper that ran as another user stayed in the idle class

- **Found by:** a model, with a program whose `open` started helpers in ten ways, on a node that ran as root.
- **How it showed:** After the cut, the helpers behind `su`, `runuser` and `setpriv` were still `SCHED_IDLE`, and stayed so. So did a daemon whose node was killed during a rollout.
- **Cause:** The node knew a version's programs by a mark in their limits. PAM resets those, and reading another user's takes `CAP_SYS_RESOURCE`. A new node knew nothing of the last one's marks.
- **Fix:** An idle process that shows no mark takes that of its nearest marked ancestor, as `/proc` gives it. A mark also names its node, and a node that starts releases those of dead ones.
- **Tests:** `TestAHelperWhoseLimitsWereResetLeavesTheIdleClass` and `TestANewNodeReleasesWhatOnlyADeadOneLeftInTheIdleClass`.
- **Still open:** A program that both passes through `su` and detaches itself has neither mark nor ancestor (`TestADaemonWhoseLimitsWereResetLeavesTheIdleClass`).
  Releasing every idle process that began during the rollout would find it, but would also raise the priority of the host's own jobs.
