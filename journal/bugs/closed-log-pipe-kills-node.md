# A node died with the reader of its log

- **Found by:** a model testing faults of disks, logs and hosts.
- **How it showed:** The node exited with 141 at its next line, with all its processes.
- **Cause:** Go ends a process on a broken pipe at descriptor 2, unless it asks for SIGPIPE.
- **Fix:** Nodes, managers and stores ask for it.
- **Cost:** None.
- **Test:** `TestAServerOutlivesItsLog`.
