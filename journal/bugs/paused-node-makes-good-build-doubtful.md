# A paused node made a good build doubtful

- **Found by:** `TestNodeLostWhileItHasAProcessStopped/starting/frozen`, in its one run.
- **How it showed:** A node was frozen for 20 s while a version started. As it woke, one of that version's processes exited with "connecting to the node:
  refused: ... broken pipe". The judge counted that as a crash, and `deploy` exited with 3. No answer was wrong.
- **Cause:** The node froze between starting the process and their handshake, and on waking found that overdue. I had thought that the child waits without a
  limit, but it had the same 10 s. The limits after which a node kills a silent or stopping process also ran through a pause, though a paused node keeps
  the processes that it throttles stopped.
- **Fix:** Neither end of the control socket limits the handshake. Those other limits, and the process's own for `Close`, count only time awake.
- **Cost:** None that was seen. A process that never greets is killed after a minute, like any silent one. A build with the library of v0.5.0 still gives up after 10 s.
- **Test:** `TestOnlyPatientEndsAwaitALateGreeting`, `TestAPauseDoesNotUseUpTimeAwake` and that scenario.
