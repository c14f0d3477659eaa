# A rehearsal's `remove` revoked the real machines

- **Found by:** a model testing credentials and roles.
- **How it showed:** The real machines looked dead to a rehearsal, and were removed from it. Within 25 s they were revoked in the real cluster too.
- **Cause:** The rehearsal exchanged revocations with a real spare store server, and the real leader took them from there.
- **Fix:** That of [rehearsal-takes-over-real-nodes](rehearsal-takes-over-real-nodes.md). The spare refuses the rehearsal's connections, for every
  service.
- **Cost:** None beyond that.
- **Test:** `TestARehearsalGetsNoServerOfTheRealCluster`.
