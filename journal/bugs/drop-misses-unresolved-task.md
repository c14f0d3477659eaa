# A drop missed a task whose commit had not reached its shard

- **Found by:** a model reading the code. Another reproduced it in a unit test, but not on a cluster.
- **How it showed:** A transaction had sent a task and committed, and the task's lock was not yet resolved. A drop of all waiting tasks dropped none. The check that a deploy makes for stored tasks of a kind found none either.
- **Cause:** Reads of a queue pass over locks. The write that commits usually resolves the task's lock too, but not if a move of slots has put the two on different shards.
- **Fix:** The commands for waiting and held tasks, and that check, first ask about the locks in the kind's queues, and resolve those whose transactions have ended.
- **What failed:** The first fix read the first 512 locks again for as long as one of them had ended. A model testing it kept more sends than that open, and 5 of 12 listings had not ended after 20 s. It also never looked
  past a page of open ones. The locks are now listed once, with a cursor. `TestAListingEndsThoughSendsKeepComing` was seen to fail, and passed 20 runs with the race detector under load.
- **Cost:** One more read at each shard for each page of locks, and a question to the shard that decides each open send. The audit log counts that as a write, and the commands fail while that shard is down. A store server of v0.7.0 lists no such lock.
- **Test:** `TestAnOperatorFindsATaskWhoseCommitIsNotYetResolved` was seen to fail, and passed 20 runs with the race detector under load.
