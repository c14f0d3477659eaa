# `shard forget` could race `shard add`

- **Found by:** a model reading the managers' code.
- **How it showed:** It was not run on a cluster. `shard add` asks again until its move ends, so after a `forget` it would take the old store back or
  found an empty one.
- **Cause:** `forget` did not look at the move.
- **Fix:** It refuses while a move is under way and every shard is healthy.
- **Cost:** To give up a store in the middle of a move, stop a shard's servers first.
- **Test:** `TestAStoreIsNotGivenUpInTheMiddleOfAHealthyMove`.
