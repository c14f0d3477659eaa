# A check of riders, posted commits and calls that overtake a write

A model that had written none of [this work](booking-cost.md) read it and ran it. All verdicts are model-labelled. The host was shared and heavily loaded.

## Found and fixed

- [A method could miss its caller's `Put`](bugs/method-misses-callers-write.md), if another call was running.
- [A method waited 5 s for a write that had failed](bugs/method-waits-for-failed-write.md).

## Left as it is

- A generation may now hold three times as many bytes. Two full ones of nothing but locks take 234 MiB of heap, against 71 before. At 1,000 bookings a second, a server's
  highest resident size was 170 MiB against 122, at the same CPU, in one run of each. The manual's bound on memory has not been measured for a large shard that transactions saturate.
- A keyed Atomic request whose time runs out just as its commit is posted is told `unknown`, where it used to be `aborted`. Its retry gets the answer.

## What held

| Run | Result |
| --- | --- |
| The long form of the bank audit, on both engines | No rule was broken in 24,000 transactions. |
| A new program on both engines, after the fixes. Each request made over 20 shuffled writes with a task and an index, and called a method that used three of the keys. Two in five ended within 11 ms of their timeout. Processes, nodes and leaders were paused, killed and cut off, beside moves and rollouts. | Of 13,000 requests, none was half applied, ran twice or saw a stale record. None of 3,520 `aborted` became `done`. |
| `TestTransactionsInAnyOrder`, with 20,000 schedules | It passed. |
| The outside checker's `receipts1`, `shards`, `links`, `settle`, `postgres` and `chaos`, with 80 s of faults each | No promise was broken. |
| 24 outside cases on the ledger and the store, three of them ported to today's API and examples | 23 were right. Two of those had given no verdict at first, on the loaded host. `reused-address-loses-moving-records` gave none in five tries, because its move ends before its fault begins. |

Riders meet a full disk, a raised floor and their own copies in a new test of the shard. No real disk was filled under them.

## Tests that were changed

None was deleted. The ledger's and the instant's tests only follow the split of `Ledger.Begin`, and assert the same. The simulation now uses the batch's prefetching, as a server does,
and about half of its transactions still have no riders. Each scenario is tested as strictly as before.
