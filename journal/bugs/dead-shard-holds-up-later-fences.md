# A dead shard kept the others from refusing a second departed version

- **Found by:** a model reading the code.
- **How it showed:** Two versions had departed while one shard was down. The other shards were told to refuse only the first, so only its lease stopped the second from writing.
- **Cause:** The versions were fenced one at a time, and a fence ends only when every shard has taken it.
- **Fix:** Each version is fenced by itself.
- **Cost:** None.
- **Test:** `TestASilentShardKeepsNoDepartedVersionLeased` now requires both fences. The earlier `Action` could name only one. It was not shown on real processes.
