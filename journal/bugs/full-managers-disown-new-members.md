# Managers with full disks lost track of a shard that they had healed

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** Spares took two seats, but `status` listed the dead servers, and advised emptying the new members. They had the only copies.
- **Cause:** Nearly full disks refused the new shard map.
- **Fix:** The map is a [repair](full-managers-strand-returning-node.md), which such disks take. `status` also advises emptying no server while some shard has no leader that it knows of.
- **Tests:** `TestTheMapFollowsAShardWhileTheManagersDisksAreFull` and `TestNobodyIsToldToEmptyAServerWhileAShardDoesNotAnswer`.

The fix was taken out to see a test fail, and the tests were run 20 times with the race detector on a busy host.
