# `recover` waited for a former member that had joined another shard

- **How it showed:** Found by a model that read the code, and then in a test. A healed shard lost two disks, and their servers started empty with their first
  `--replicas`. `recover` said that the former member in that list did not answer, and refused to count it as lost because it answered and had a state.
- **Cause:** Servers with no state of the group were dropped before the check for silent ones. Healing makes it usual that a former member runs on.
- **Fix:** Any answer shows that the address has no disk to wait for.
- **Tests:** `TestRecoverPassesOverAFormerMemberInAnotherGroup`.
