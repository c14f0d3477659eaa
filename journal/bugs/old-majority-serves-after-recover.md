# A shard's old majority confirms writes after `recover`

- **Found by:** a tester, which is a model, by reading. On real processes, two servers were cut off from all but one node, and their names were given to empty ones. After `recover`, that node had 20 writes confirmed, and the recovered shard had none of them.
- **Cause:** A client took any server that held the right shard. Only the managers would have stopped the old group, and they could not reach it.
- **Fix:** The orders name each shard's least generation, and [clients refuse a server that is behind](../old-disks-and-old-majorities.md#the-fence). An old majority of managers cannot be fenced.
- **Tests:** `TestAMachineDoesNotUseAServerThatWasGivenUp`, `TestAClientUsesNoServerThatAGenerationHasSuperseded` and `TestClientsAreToldTheLeastGenerationOfAShard`.
