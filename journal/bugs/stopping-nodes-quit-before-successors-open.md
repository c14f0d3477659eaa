# Stopping nodes quit before their successors have opened (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With a module that takes 100 s to open, an old node stopped after 23 s. No request failed under a light load.
- **Cause:** In `planner/move`, a draining machine gives up a module after `drainPatience`, which is 20 s, and no machine is awaited for over 45 s. Neither asks whether a successor is still opening.
- **Test:** `TestStoppingNodesKeepAModuleWhileTheirSuccessorsOpen` is expected to fail.
