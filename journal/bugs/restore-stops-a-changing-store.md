# A restore stopped a store whose shards were changing, and then failed

- **Found by:** a model testing restores.
- **How it showed:** A `shard add`, `shard remove` or `replace` went on while `restore store TARGET` prepared its copies. The command stopped the shards, and then said only to try again.
- **Cause:** The managers did not know for which map the copies had been made.
- **Fix:** The command sends that map. The managers refuse to stop or replace the shards if theirs differs, or if a seat is changing hands.
- **Cost:** A restore is refused in the middle of a `replace`. A `replace` is not refused during a restore, since it may be the only way to get every server running.
- **Test:** `TestARestoreStopsNoStoreWhoseShardsHaveChanged`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
