# A refusal advised a command that dropped nothing

- **Found by:** a tester, which is a model. `deploy` advised `task drop KIND`, which fails, and with `--all` drops only the tasks that have given up.
- **Cause:** The check knew only that some task was stored.
- **Fix:** It finds the states that have tasks, and gives the whole command for each.
- **Test:** `TestTheDropsThatARefusalAdvisesLeaveNoTask`.
