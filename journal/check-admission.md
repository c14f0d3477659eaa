# A check of the new admission

A model that did not write [it](admission.md) read ea7c223c, and tried it on real processes on four cores of a busy host. Each row is one run.

| What was tried | What happened |
| --- | --- |
| All three store servers stood still for 2 s, under 440 writes a second. The route had one caller, or two at 400 and 40, or was critical, or was sheddable. | Nothing was refused. The slowest answer took 2.3 s. |
| The same four, while the store stood still for 350 ms in every 400, for 10 s | Nothing was refused. The slowest took 560 ms. |
| Two gateways behind HAProxy had 30 critical requests a second, and a sheddable crowd of four times their capacity. | No critical request failed, and their p99 was 51 ms. |
| That crowd went on through an urgent deploy, a rollback, and the crash of one machine's process. | None failed, and their p99 was at most 44 ms. |
| A zone of a fleet of twelve was killed during a rollout, behind HAProxy, at light load. | No attempt was refused. |

Not tried: builds or members of v0.8.0, PostgreSQL, a flood of handshakes, and the Go client's throttle, which was only read.

## Finds

- The commit added 17 empty files by mistake.
- By reading, the larger of two callers counted as greedy at any load, so a delay could shed it. The runs above did not show that. The author's model did, and a caller is now greedy only well above the route's usual rate.
- Several tests were deleted although their behaviour remained: the end of a guess, the memory of clients' patience, handshakes in batches, and a port's opening after a flood.
  Three bounds were loosened without a note: those for half-slow routes, the retries that give up, and the idle time of one machine. These went to the author, whose entry lists the heirs and each loosening.
