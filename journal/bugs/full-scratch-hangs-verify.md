# full-scratch-hangs-verify

**Found by** a model testing backups.

**Symptom.** A `--scratch` directory that filled made `backup verify` hang and ignore SIGTERM, in 2 runs of 3. A restore builds its copy in the same way.

**Cause.** A server's database waits for room when its disk is full, and the command's copy did too. Its next commit then waited in a write stall for ever.

**Fix.** A full disk fails the copy, and with it any commit that is waiting. The command then deletes the copy without closing its database.

**Cost.** One goroutine for each commit to a copy.

**Test.** `TestACopyWhoseDiskIsFullFailsAndDoesNotHang`.
