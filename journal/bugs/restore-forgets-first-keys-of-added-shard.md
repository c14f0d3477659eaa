# After a restore, requests from the first second of an added shard ran again

- **Found by:** a model that read the code, and then tried it on a real cluster.
- **How it showed:** A shard was added under load, and the store was restored to an instant before that. The command reported no loss, and 2 of 1,234 retried bookings ran again.
- **Cause:** A chain began when its leader got the plan, which is up to a second after a new shard serves. The check for loss looked only at the ends of the chains that existed.
- **Fix:** A chain begins at the start of the log, and pruning keeps all log within the retention. A restore needs `--accept-data-loss` unless every shard has a chain, and each later chain began before any client wrote.
- **Test:** `TestARestoreKeepsTheFirstKeysOfAShardThatWasAddedLater` and `TestARestoreSaysWhenTheFirstLogOfALaterShardIsGone`.
