# Work on a transaction's outer context waits for its body

**The problem.** A body hands a closure to a pool's worker, and the closure holds the context from outside `Atomically`. Its write was made at once, and stayed when the
transaction aborted. No test showed that unless it forced an abort. [A label](bugs/goroutine-misses-its-transaction.md) catches only the goroutines that a body starts.

The worker's step cannot be told from that of a job's worker which rightly shares the context. The one difference is that the body waits for it. So the step now waits for
the body, and the mistake becomes a deadlock that the time limit ends. A body that needs such a step never commits, so its first test fails.

## Options

Only the last was built. The others were argued, by a model.

| Option | Why not |
| --- | --- |
| Refuse the outer context while a body is open | It was tried earlier, and failed a job's workers whenever two overlapped. |
| Look on the worker's stack for a closure of the body | It misses a context that travels in a struct or through a helper, and depends on inlining. |
| Only writes wait | A `Get` outside and a `Put` inside lose an update. A call would have to carry the wait to other processes, with a way back. |
| A second transaction waits at its commit | It costs less, but the waiter has locks. The older body would abort it for each one that it needs. |
| Every step waits, for the bodies that are open as it begins | Chosen. It changes no message, and later bodies cannot starve a step. |

The wait belongs to one run of a handler, method or job. Local calls from one site used to share a context, so two that ran side by side would have waited for each other in
one layout only. Once a process has run a body, each such call gets a context of its own.

## What it costs

Sixteen workers ran bodies of 10 ms on average, with 5 ms between them, in simulated time. These are transactions a second over three runs, and none failed.

| | each with `state.Outside`, which is as before | sharing one context |
| --- | --- | --- |
| even bodies | 1,067 | 735 to 736 |
| exponential bodies | 1,056 to 1,071 | 436 to 445 |
| even bodies, on 8 records | 590 to 602 | 366 to 372 |
| exponential bodies, on 8 records | 519 to 537 | 276 to 287 |

- An empty `Atomically` takes 1.8 to 1.9 µs and 13 allocations, against 1.4 to 1.5 µs and 7, on a shared host.
- An Atomic route has no outer context, and runs none of this. Nor does an atomic task, which no longer sets the label either.
- The list of open bodies is one pointer in a request. That took a remote call over its budget of bytes, until a flag was removed.
- A correct body fails too if it waits for a mutex, or for a place in a pool, that a waiting goroutine holds. A body that is merely too slow gets the waiting steps refused.
  No rule can tell these from the mistake. The error names the remedy, which is `state.Outside`.

## What is left

Work that the body does not wait for is done after it, outside the transaction. With the body's context it would have raced the body's end, and so was never sure to be a part.
The same goes for a body that gives up on a timer of its own. A worker that uses an unrelated context has no tie to the body at all.
