# A module's helper outlived its process

- **Found by:** a model testing the control plane.
- **How it showed:** Each restart took 5 s, since the helper held the output pipe, and helpers outlived the version and the node.
- **Cause:** Nothing signalled the process group that the node had made.
- **Fix:** The node kills the group once the process has exited, before it reaps it.
- **Cost:** A helper that is meant to outlive its process must start a session or group of its own.
- **Test:** `TestHelpersEndWithTheirProcess`.
