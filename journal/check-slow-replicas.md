# A check of the limit on a slow replica, and of urgent calls

A model that wrote none of the code read it, and ran a small program on real processes that shared three cores. Its verdicts are model-labelled.

## Found and fixed

**A key that was slow everywhere lost half of its requests.** Its calls waited for 500 ms, and other keys' did not, on ten idle machines. Its owner was called slow, then each of the next three, and the router tries only four.
A replica may now decline only in the first round. After that no request failed, for a slow key of a method, or for one of an atomic route with an `Idempotency-Key`.

## What held

One replica served ten calls a second, and was offered about 70. One client in seven hung up after 60 ms. Half of the others made an atomic update, and no record was updated twice.

| Beside a slow replica | Result |
| --- | --- |
| Its first 8 s | 1 to 5% of requests failed, which had queued before the limit began. With a build of v0.8.0, 12 to 15% did. After that, none did |
| A backup, a deploy, and a kill of the slow process | No request failed |
| A rollback, and a new shard | 7 and 12 requests timed out, of 2,100 and 1,300. Each began 8 s after the replica had become slow, and we did not find whether the step or the old queue was the cause |
| A kill of another node | Only the requests to its own gateway failed |
| A restore to an instant | Requests failed during it, those that use no store too, and none did afterwards |
| An upgrade from v0.8.0, one member at a time, then a new build and a rollback to the old one | No request failed while managers and stores restarted, or in either rollout. Bodies of 3 MB came back whole through every mix of gateway and build |

Calls that give way ran in three trials of Larkspur on the rig, each with a rollout, and no request failed.

## Not tried

Stolen time, which needs the rig's stalls or real hosts, was only read. PostgreSQL was not run, since none of this touches the store.

## Changed tests

None lost an assertion. Two gained field names, one rig gained a number of machines, and the model of slow servers gained an input. The manual's promises are unchanged.
