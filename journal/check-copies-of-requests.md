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

The fixes of the verdict and of the refusal were made by the feature's author, and were not tried again. PostgreSQL, a slot's move, a restore and members of v0.8.0 were not tried.
