# A backup kept the answers to writes that a shard had just lost

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model testing recovery.
- **How it showed:** A backup was waiting as a restored PostgreSQL database came up. It lacked 13 writes, and held another shard's answers for 6 of them.
- **Cause:** A snapshot was taken whether or not the other shards had heard of the loss.
- **Fix:** A shard refuses the attempt while its loss is untold, and in the batch that notes one. The command tries again by itself.
- **What failed:** I first checked the snapshot's own rows. Those are from before the batch that pins them, which is the very batch that notes the loss.
- **Cost:** None.
- **Test:** `TestNoBackupIsTakenFromRowsThatALossHasYetToOvertake`.
