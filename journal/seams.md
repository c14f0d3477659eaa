# Reading the seams

**Problem.** Each part had its own tests, and the simulations drive only the pure decisions. A promise can still break in the
wiring between them. This is a model-labelled review: a model that had written none of the code read those joints, and tried to
turn each suspicion into a failing test.

## Found

**A deposed leader gave orders.** Leases and operators' commands waited for a quorum round; a node's orders did not. A leader
that is paused or cut off goes on believing in its term for about an election. A node that reached it after its successor took
its orders whole, and a node stops every version that its orders lack. No request could reach an old version, since only a lease
admits, but the machine would have killed the one that served. The rollout simulation could not see it, because this is wiring.
`TestNoOrdersWithoutAMajority` failed 3 times of 3.

Two fixes were weighed, and only the first was built.

- A quorum round when a node's session begins. Whatever the node had before came from this leader or an earlier one, so orders
  only move forward. Rounds are shared, so a fleet that reconnects together pays for few.
- A term in the orders, which the node compares. It needs no round, but terms start again after a restore, so it would also
  need a number for the group, and a rule for which group is later.

## Suspected, and wrong

| suspicion | why not |
| --- | --- |
| A refusal for a request that ran, when a server says goodbye or a write is cut short | The goodbye is queued behind every reply, and "never written" is judged by batch once the writer has stopped |
| A method passes a refusal up, and the router sends the outer call again | A method's error travels inside the reply, and matches `ErrRefused` neither locally nor remotely |
| A new reign in the same term misses a cut whose fate was unknown | It first commits an empty entry |
| A reused log file brings old records back | Frames are salted with the segment's number, and a file gets its name only after its header is durable |
| A shard that is added misses the version floor | The floor travels with each grant of slots |
| The log is trimmed past what the store still holds in memory | That is stored before the flush which the trim waits for |
| Indexes out of range in a status or report crash each leader in turn | 2,500 random pairs did not; 200 of them stay as a test |

## Left as they are

- A handler that answers with a success after an unknown call is `done`. The call's caller was told, and the answer is its own.
- `recover --accept-data-loss` can forget a cut. Gateways that heard of it never go back, but one that restarts would. Unlike a
  restore, it skips no version numbers. `backup managers --from` and a restore are the way that does.
