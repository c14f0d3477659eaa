# A stall of 1.5 s failed the founding of a shard

- **Found by:** A whole run of `.ci/run` on shared cores. Two tests of the store failed in the same instant as they added a shard, with "the server has stopped answering". Their logs show that both shards were founded.
- **Cause:** The store's client gives up a connection after 1.5 s of silence, which is safe because writes are sent again. But the founding of a shard, and the probe before it, were sent only once to each server.
- **Fix:** Both are made up to three times while their outcome is unknown.
- **Test:** `TestAShardIsAddedThoughTheAnswerToItsFoundingIsLost` failed three times of three before the fix. Its first version passed without the fix, since it could lose the answer on another connection. No test covers the probe's repeat.
