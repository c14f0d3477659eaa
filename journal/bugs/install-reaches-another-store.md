# A map could be given to a shard of another store

- **Found by:** a model that read the split of `store/kv` and `store/manage`. No release has the first form of it, and no run showed either.
- **Cause:** `Install` used to take its links once, and those fail when the client adopts another store's map. After the split it looked them up at each call.
  If the store was reset meanwhile, the new store's empty first shard could be set up with the old store's map, since an empty shard takes any map that adds it.
  A call that began after the reset had that fault before the split too, as had `Configure` and `Hold`.
- **Fix:** Each takes its shards once, together with the client's map, and gives them only a map of that store.
- **Test:** `TestAMapIsGivenToNoShardOfAnotherStore`.
- **The rest of the split** was compared line by line, with the packages' names left out. It changed no other behaviour.
