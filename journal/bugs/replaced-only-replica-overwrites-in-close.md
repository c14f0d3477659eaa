# A limited module that had moved overwrote its successor in Close

- **Found by:** a model checking a record of requests under faults.
- **How it showed:** A machine was cut off from the managers for 20 s, and its `MaxReplicas(1)` module moved. When the machine returned, the old copy's `Close`
  stored 5 over the successor's acknowledged 16.
- **Cause:** After a lapse, the node withheld the process's lease only while the lost module was listed as running. A module that closes is listed as busy.
- **Fix:** The lease is withheld until the module has closed, even if it had begun to close before the lapse. If that takes over 5 s, the process is killed and
  started again, so that its other modules can work.
- **What failed:** Killing the process at once, which would cost its other modules their memory and their `Close` for nothing.
- **Cost:** The process's other modules refuse work for up to 5 s more, and the old copy's `Close` can write nothing.
- **Test:** `TestALimitedModuleThatHasMovedIsNotLeasedAsItCloses`.
- **Notes:** The earlier fix's journal said that `Close` "may find its first writes refused", and did not ask about the later ones.
