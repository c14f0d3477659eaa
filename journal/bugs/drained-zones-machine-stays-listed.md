# A drained zone's machine stayed listed

- **Found by:** a model testing leases and placement.
- **How it showed:** After `drain --zone`, an empty machine was switched off, and kept `OlderVersionsGone` false.
- **Cause:** The list of machines looked only at the machines that were drained by name.
- **Fix:** It asks `Controls.Drains`, as the planner and the status do.
- **Test:** `TestAMachineOfADrainedZoneLeavesTheListWhenItIsSwitchedOff`.
