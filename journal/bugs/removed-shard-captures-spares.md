# A removed shard's server captured spares for good

- **Found by:** a model testing replication and healing.
- **How it showed:** It ran for 5 s and greeted its emptied peers. Both stayed `unused`, and a dead member was not replaced.
- **Cause:** An empty replica joined the group of its first envelope, and never left it.
- **Fix:** A seat binds a replica only once it has a state or a leader. Another group's leader takes it at once, any other group may after 5 s, and 5 s of silence free it.
  It forgets the stranger's term too, which could have passed for a recovery in its next group. The healer counts it as a spare. A server that does stay `unused` gets a notice with the cure.
- **Cost:** `shard form` passes over such a spare until the stranger stops.
- **What failed:** At first only a leader could take the replica, so a group that needed it for a ballot waited for ever. And `replace` took it at once, even from a
  shard that was electing its first leader.
- **Tests:** `TestASpareThatAStrangerGreetsStillTakesASeat`, `TestAnEmptyReplicaForgetsAStrangerThatFallsSilent` and `TestAServerIsEitherASpareOrReportedAsUnused`.
