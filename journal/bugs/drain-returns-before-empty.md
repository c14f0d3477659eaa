# `drain` exited 0 while modules were closing

- **Found by:** a model testing the control plane, and another testing the operator's tools.
- **How it showed:** Switching the machine off after `drain` cut a `Close` short, or broke a request on a machine that had been silent for 5 s.
- **Cause:** `drained` meant that no module took calls, and the command took every state but `draining` for success.
- **Fix:** `drained` means no process. The command waits while the machine is `silent`, and fails if it is `expired` or the drain is undone.
- **Cost:** `drain` lasts as long as `Close`. Draining a dead machine exits 1, though the drain is recorded.
- **Test:** `TestAMachineWithAClosingProcessIsNeitherDrainedNorGone` and `TestDrainSucceedsOnlyOnTheMachinesWord`.
