# Cancelled tasks are listed as waiting

- **Found by:** a tester, which is a model, before keyed tasks were released. Behind a running task, `task list --state waiting` showed the cancelled ones, and `status` counted them.
- **Cause:** A cancellation only raises a mark in the line's state, and the rows are deleted later. Only the listing by key read that mark.
- **Fix:** A read of a queue can ask the shard to leave them out, and the shard seeks past them. A reader asks once it has seen a keyed task, so a server of v0.9.0 never gets the flag.
  To read each line's state from the client would have cost `status` up to 10,000 round trips. `task drop` still deletes and counts them, since nothing else does once no process runs their kind.
- **Test:** "cancelled tasks are neither listed nor counted" in `TestConformance`.
