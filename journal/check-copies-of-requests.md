# A check of copies of requests

This is a model-labelled check by a model that had not written the feature. A program with thirteen routes ran on two and three real nodes, with an embedded shard. Each route tried one way for a copy to
have an effect, and each effect carried the request's ID, which for a copy begins with `copy-`.

| Tried | Result |
| --- | --- |
| Writes, counters and tasks: plain, in an `Atomic` route, with `state.Outside`, and in another process | No effect |
| Calls to a module that is not `Contained`: direct, keyed, and by way of a `Contained` one in another process | The copy stopped, and the module did not run |
| A goroutine and a timer that outlast the copy, with `context.WithoutCancel` | No effect |
| The context of `open`, used in the handler and in a timer | No effect |
| The context of `open`, in a goroutine that tries again each second | **266 real writes.** The guard lasts 5 s. The refusal is no longer retryable and the process logs the false declaration, but a loop that retries every error still gets through. |
| `Settle`, and an interim response | No key was settled, and no client got a copy's bytes |
| Background work and `OlderVersionsGone` before the cut | Neither ran early |
| A card number in a member's name, a header's name, a value and a panic | No viewer's command, audit line or manager's disk had it. The nodes' logs had the panic. |
| A good deploy while a node was killed and two of the shard's servers were paused | It was cut |
| A build that panics in a goroutine on one route | It was dropped, but **the verdict blamed other routes, and advised a flag that would have passed it.** The verdict now names the crash. |
| A build that only reads with `Recent` in place of `Get` | **It was dropped.** Copies now read a copied table from their snapshot, and it passes. |

## A second check

Another model, which had not written the feature either, read it and found that a timer, a batcher and the context of an ended request could all still write. It [fixed that](kept-contexts.md), so it checked its own fix here.
The program ran on three nodes with three more routes: a batcher that `open` starts, a goroutine that tries the contexts of a job and of an ended request for 25 s, and a writer whose clients hang up after 30 ms.
Each run first deployed a build that puts a card number into names and values, which was dropped, and then a good one.

| During the good build's copies | Result |
| --- | --- |
| A rollback, then another deploy and a rollback to the standby | The build was dropped as overtaken, and its `Background` and job never ran |
| A shard is added | It was cut |
| The shard's servers are wiped, and the store is restored | The build was dropped for that. The next wrong build was dropped by its copies |
| The store's servers run v0.8.0 | It was cut |
| A manager or a node runs v0.8.0 | The first deploy is refused by name, so no copy can meet one |

In all four runs that served, none of 8,600 to 19,500 rows, and no counter, task, call to an outside module or answer, carried a copy's ID. No dropped build ran background work. No viewer's command, audit line or file of the cluster had the card.
The processes in which a copy had left a goroutine were replaced in turn. Outside the restore, no request to the five routes that were counted failed.

An admin's `deploy` does print a member's name that comes from the data, as the manual says. PostgreSQL was left to `TestCopiesReadFromPostgresAndWriteNothing`, and the verdict on a crash was not tried again.

## A third check

A third model tried what those two had left, on three nodes with 160 to 260 requests a second. The clients of one `Atomic` route hung up on one request in twenty. Each case ran once.

| Tried | Result |
| --- | --- |
| A good build beside those hang-ups, and beside 570 more in the 2 s after its cut | It was cut, and called good. No row of that route carried a copy's ID |
| `deploy` is killed during the copies of a wrong build, and at the cut of one that fails only real requests | The first was dropped, and the second rolled back |
| Requests and copies hand work to goroutines of `open` and `Background`, which write, count, send a task, begin a transaction and call a writer, also with `state.Outside` and `context.WithoutCancel` | They could only read |
| A copy leaves work in a channel, and a real request writes it | **It was written,** 982 times, as the manual warns |
| The managers are backed up during a good build's copies, lost and restored | That build was dropped, and never served |
| A wrong build is deployed after a restore | Its copies dropped it |
| The managers are backed up during a bad build's watch, lost and restored | **The bad build served again, with no verdict and no notice,** though `deploy` said that its version was dropped. `rollback` went back. The manual now says so |

The same runs showed [a false notice of a regression](bugs/judge-forgets-the-old-versions-faults.md).
