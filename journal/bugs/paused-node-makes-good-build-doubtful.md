# A paused node made a good build doubtful (open)

- **Found by:** `TestNodeLostWhileItHasAProcessStopped/starting/frozen`, in its one run.
- **How it showed:** A node was frozen for 20 s while a version started. As it woke, one of that version's processes exited with "connecting to the node:
  refused: ... broken pipe". The judge counted that as a crash, and `deploy` exited with 3. No answer was wrong.
- **Cause:** By reading the log, the node froze between starting the process and their handshake. On waking it found the handshake overdue and closed the
  socket. The process cannot tell that from a fault of its own.
- **Fix:** None was tried. The node could wait for its own child's handshake without a limit, as the child does for the node's.
- **Cost:** A good build is called doubtful. It serves, and is not rolled back.
- **Test:** That scenario, when the freeze falls in that moment. There is no expected-failure test yet.
