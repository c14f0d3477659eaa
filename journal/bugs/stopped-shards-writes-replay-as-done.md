# Retries were told `done` for writes that the cluster knew to be lost

- **Found by:** a model testing what the manual admits.
- **How it showed:** One of two shards lost every disk, and `status` said so. 11 of 20 retries, whose keys were in the other shard, still got their stored answers.
- **Cause:** Only a generation voids answers, and only the operator's command begins one.
- **Fix:** The managers log that a shard has stopped or lost records, and their orders have every gateway refuse the retries that would get a stored answer. That lasts through
  the shard's silence and through changes of leader. It ends when the shard serves again: with its own rows, and the answers are true, or in a generation, and they are `unknown`.
- **The same elsewhere:** A request that was running when the loss became known ends as `unknown`.
- **Cost:** An answer does not say which shards its request wrote to, so all are withheld. New keys still run. A node of v0.7.0 ignores the order.
- **Not chosen:** A generation that begins by itself. The disks may only be unmounted, and it would void the answers for good.
- **Tests:** `TestNoAnswerIsReplayedWhileAShardLacksItsWrites`, `TestARequestThatRanWhileWritesWereLostIsNotDone` and `TestEveryLaterLeaderKnowsWhatAShardHasLost`.
