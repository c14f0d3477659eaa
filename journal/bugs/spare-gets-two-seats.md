# One spare got a seat in two shards, and the shard map became invalid

- **Found by:** a model that ran `replace` and `shard form` at once under load, with a checker that the authors did not write.
- **How it showed:** Both commands took the same spare. The managers logged a map with its address twice, and the `shard add` never ended. Running processes kept their last map, but every new one refused all work with "the cluster has no store shard yet", so the next deploy was an outage.
- **Cause:** The leader kept its own moves and new shards apart, but `replace` went straight to the group. A spare stays empty through its whole copy, so it looked free. The managers also took over each shard's list of members without checking the lists against each other.
- **Fix:** `replace` has the leader hold the spare, and renews the hold every second. The leader refuses a server that is in another shard. A shard whose members include another's address keeps its earlier entry in the map.
- **Notes:** A new leader has no holds, but it forms no shard for five polls and starts the healing delay again, and the renewal comes first. The second rule also covers an address that passes to another shard while its first shard is silent.
- **Test:** `TestASpareIsKeptForTheReplaceThatNamesIt`, `TestReplaceTakesNoServerOfAnotherShard`, `TestAMapFollowsItsShardsButNeverHasAnAddressTwice`.
