# A restored shard lost the writes of a client that had missed the same `shard add`

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by** a model fixing [the loss of later writes](postgres-restore-during-shard-add-loses-later-writes.md). It was shown on the shards' logic
  alone, and not on real processes.
- **How it showed:** a shard went back to before a `shard add`, and no other that it knew of remembered the new one. A client whose map was
  from before the add too wrote a key that had moved, before the managers had given the shard the map. The write was confirmed, and then lost.
- **Cause:** after a loss the shard turned away only clients with a later map, and here neither side knew of one.
- **Fix:** after a loss a shard serves no slot until the managers have given it their map (`View.serves`). The check of the client's map is gone.
  The managers now also confirm a shard during a move that is stuck, if it knows of the new shard already.
- **Cost:** after each loss, which includes a restart of PostgreSQL that a server cannot vouch for, the shard's operations wait up to about a second
  more, and for as long as no leading manager reaches it. Managers of v0.5.0 do not give the map again, but they are upgraded before the stores.
- **Not taken:** asking the shard's own servers how many shards they remember. Restarted servers and recovered replicas do not know.
- **Tests:** `TestAGiverThatForgotAMoveTakesNoWriteFromAClientThatMissedIt` and `TestManagersConfirmARecoveredShardInAMoveThatIsStuck`.
