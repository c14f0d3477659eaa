# Empty managers signed certificates without knowing what was revoked

- **Found by:** a model testing recovery, as a lead. It was shown in a test.
- **How it showed:** A node or store server with an empty directory joined empty managers, and got the generation 0. The backup then said that its name was revoked, so it was refused.
  That was taken for the whole cost. But a revoked token could join too, at any new spare or empty manager, and its certificate stayed valid.
- **Fix:** A manager accepts no token until a leader has given it the list, since it started. Renewals still need no leader.
  A member that joins again by itself when it is refused was weighed too, but that would undo a real revocation.
- **Cost:** Members that are started before `bootstrap` join just after it. That had been the reason to leave this open, but `shard add` and `shard form` already wait for their servers.
- **What is left:** Restored managers know of a revocation from after their backup only once a store server or a node has told them.
- **Test:** `TestAOnceRevokedNameCanJoinBeforeTheManagersAreRestored`.
