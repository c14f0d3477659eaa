# A rehearsal's commands were carried out by the real cluster

- **Found by:** a model testing credentials and roles.
- **How it showed:** With spare managers, up to 24 of 50 commands with the rehearsal's credential file reached the real cluster, and up to 32 of 50
  real ones reached the rehearsal.
- **Cause:** Both clusters polled the real spares, the command saved those beside both credential files, and it accepted any leader with the signing
  key.
- **Fix:** That of [rehearsal-takes-over-real-nodes](rehearsal-takes-over-real-nodes.md). The command saves its cluster's identity with the addresses,
  and names it to each store server. So a rehearsal's `shard add`, `replace`, healing or `restore store` reaches no real server, even by a mistyped
  address.
- **Cost:** The command now writes its file of addresses at its first run.
- **Test:** `TestARehearsalGetsNoServerOfTheRealCluster`.
