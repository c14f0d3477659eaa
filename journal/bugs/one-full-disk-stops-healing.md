# One full disk stopped a dead member from being replaced

- **Found by:** a model testing replication and healing.
- **How it showed:** One disk was nearly full, and another member died. The shard refused writes, the spare stayed idle, and the notice advised `recover`.
- **Cause:** The healer wanted a majority of healthy members, and no member is healthy while its group cannot commit.
- **Fix:** It wants a majority of trusted ones, as the move of a seat does, in shards and among the managers. A server whose own disk is nearly full is no spare.
- **Cost:** None.
- **Tests:** `TestADeadMemberIsReplacedBesideAFullDisk`.
