# An interrupted `recover` of a shard was refused when it was repeated

- **Found by:** a model testing the store on real processes.
- **How it showed:** The manual says to run an interrupted command again. The repeat said that the lost replica "is not dead", and the shard stayed stopped.
- **Cause:** The command checked that the named replicas had no state before it looked for a stopped shard. They catch up within a second of the first attempt.
- **Fix:** That check applies only if the group has yet to be recovered, or no shard is stopped.
- **Test:** `TestAnInterruptedRecoveryEndsWhenItIsRepeated`.
