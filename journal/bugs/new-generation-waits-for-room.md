# After a new generation, the program waited for room while nothing served

- **Found by:** a model testing the store on real processes, on a busy host.
- **How it showed:** `shard resume` ended, and nothing served for over two minutes, at 40 requests a second. `status` said that the fleet was overloaded.
- **Cause:** The version that follows a restore, a recovery or a reset was an ordinary rollout, which gives way to requests. The gateways were holding
  requests for that very version, and on a host with little idle CPU that counts as an overload. For the same reason it was dropped for good if a
  check failed or one module could not open, so a dependency's outage during a `recover` stopped the whole program.
- **Fix:** Every rollout is urgent from a restart until the next cut, and the build that served starts as a rollback does.
- **Test:** `TestTheVersionOfANewGenerationWaitsForAsLittleAsARollback`.
