# A module ran on a machine that had lost its label

- **Found by:** a model testing placement and rollouts on a real cluster.
- **How it showed:** A node came back under its name without `--label pci`, and served the `RequireLabel` module for good.
- **Cause:** The plan kept an absent machine's slots, and a move never withdraws a last replica.
- **Fix:** The planner takes such a module off the machine at once. The node refuses it too, which covers the time until the planner's next step.
- **Cost:** The module's calls are refused until a machine has the label.
- **Test:** `TestAMachineThatLosesALabelLosesItsModuleAtOnce` and `TestAModuleNeverRunsWithoutItsLabel`.
