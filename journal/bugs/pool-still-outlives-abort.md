# A pool's write still outlived an abort

- **Found by:** a model testing [the rules for workers](worker-write-outlives-abort.md). All of 20 charges stayed, in each of two shapes.
- **Cause:** A transaction that began with `state.Outside` of the context of `open` did not count for its module. And a pool may keep the context of a request that has ended.
- **Fix:** The first now counts.
- **Open:** In the second, two histories are alike. A request's goroutine writes its receipt with `context.WithoutCancel` while another request's body fails. Or a pool that has kept that context writes for the body. A limit on the context's age would only narrow this, and a demand for `state.Outside` would refuse all detached work.
- **Test:** `TestTheContextOfOpenIsRefusedOnceItsModuleIsInATransaction` was seen to fail, and passed 20 runs with the race detector on a loaded host. `TestAPoolThatKeepsAnEndedRequestsContextCannotWriteForABody` is an expected failure.
