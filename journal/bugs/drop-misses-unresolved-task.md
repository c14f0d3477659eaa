# A drop missed a task whose commit had not reached its shard

- **Found by:** a model reading the code. Another reproduced it in a unit test, but not on a cluster.
- **How it showed:** A transaction had sent a task and committed, and the task's lock was not yet resolved. A drop of all waiting tasks dropped none. The check that a deploy makes for stored tasks of a kind found none either.
- **Cause:** Reads of a queue pass over locks. The write that commits usually resolves the task's lock too, but not if a move of slots has put the two on different shards.
- **Fix:** `task list`, `drop` and `retry`, and that check, first ask about the locks in the kind's queues, and resolve those whose transactions have ended.
- **Cost:** One more read at each shard, and a question to the shard that decides each open send. They fail while that shard is down. A store server of v0.7.0 lists no such lock.
- **Test:** `TestAnOperatorFindsATaskWhoseCommitIsNotYetResolved` was seen to fail, and passed 20 runs with the race detector under load.
