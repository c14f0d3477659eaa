# A half-upgraded PostgreSQL shard served nothing after its database restarted

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model testing upgrades, on real processes. It came with [the wait for the map](restored-giver-and-client-both-miss-a-shard.md).
- **How it showed:** one of a shard's two servers still ran v0.5.0, and answered the managers sooner than the other. After a restart of PostgreSQL
  every read and write failed until that server was upgraded.
- **Cause:** the upgraded server noted a loss, and awaited the map. The managers took the first account of any server, and one of v0.5.0 knows
  of no such wait. Given the map, it would not have ended the wait either.
- **Fix:** until a PostgreSQL shard has the new format, the leading manager asks each of its servers, and gives the map to each that awaits it
  (`kv.Client.Confirm`).
- **Cost:** one more call to each such server every second. While one of them is silent, the manager looks at the shards up to 2 s less often.
- **Not taken:** making `Inspect` wait for an upgraded server. Every caller would then wait for a silent one, and the map could still go to the wrong server.
- **Test:** `TestManagersConfirmAHalfUpgradedShardThroughItsUpgradedServer`. Its servers are stand-ins, so the real v0.5.0 was tried only with the script that found the bug.
