# Modules that swap their sizes keep the old ones (open)

- **Found by:** a model that tested [starting modules together](../rollout-speed.md#trusting-sizes-safely).
- **Cause:** A new version's sizes are confirmed by each process's whole heap. If one module grows by what another loses, and they share every process, the heap is the same. Later versions inherit the wrong sizes.
- **Effect:** None while they stay together. A move of the grown one alone can overfill a machine, whose process then counts as having grown, and is replaced or given room.
- **A fix that was not built:** Each machine could measure one module alone while it touches the heap of the others. A large fleet would then measure every module in every rollout.
- **Test:** `TestModulesThatSwapTheirSizesAreMeasured` is expected to fail.
