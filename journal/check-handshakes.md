# A check of handshakes as the sign of overload

A model that wrote none of [that change](overload-handshakes.md) made this check. The reviews are model-labelled.

## Measured

    bench/rig/rig workloads/larkspur.json --memory-scale 0.02 --machines 1 --room 8 --packet-us 160 --haproxy plain --triggers impatient:3

The other rows vary those flags, with 80 µs a packet, or none over TLS. Several ran side by side, each on its own cores of a virtual machine whose host was shared.
Each figure is one run's goodput, and bold means no recovery in 10 s. During the runs marked * the host took CPU away, so they prove less.

| Case | c52af5d | 4f4c7713 | After this check |
| --- | --- | --- | --- |
| One machine behind HAProxy, 3× | 73, 67% | 45, 40% | 75, 55, 70, 81% |
| The attempts that it lost | 174, 765 | 1,359, 3,393 | 164, 751, 773, 523 |
| Two behind HAProxy, 3× | **16%** | 79, 82% | 94, 68, 82% |
| Two with no proxy, 2× | not run | **17, 9%**\* | 149, 148% |
| Four as in `.ci/faults`, 2× | not run | **13**, 89%\* | **8**, 112, 129% |
| The same: stalls, half the CPU, 3× | not run | not run | 101, 96, 5% |
| Best rate over TLS, first measurement | 1,443 | 952, 1,347\* | 1,491 |
| The same, repeated with new pools | 1,740 to 1,852 | 991 to 1,289, 1,726\* | 1,444 |
| A new TLS pool at 1,000 to 1,200 requests/s | **No answers** | 996 refused\* | 933 refused in 3 s |
| TLS, 2× | not run | **84%**\* | 102% |

**`.ci/faults` still fails its overload check,** always at 3× and sometimes at 2×.

Both suspected regressions were real.

- Following only slow responses met a proxy's flood too late, so the sampled responses and the rule for surges are back, beside the handshakes.
  With one core for both the clients and HAProxy, that gave 16 and 86%\*, so the race can still be lost.
- With one turn, a busy node shook hands so slowly that 128 callers dialled 650 to 830 times. Each core now has eight turns, with the same share of its time.
  A new pool still needs 3 or 4 s to reach the full rate. Four or eight turns without rests reached it in 1 s, but a pool that started at 70% load then got no answers, so the rests stay.

[Jittery clients were refused](bugs/jittery-clients-are-refused.md), and [one sick machine kept moving the lead](bugs/congested-leader-keeps-lead.md).
By reading, no slow or idle TLS client can hold a turn, since a turn spans no read or write. Lost packets, health checks and a large warm pool were not tried by themselves.

## The changed tests

| Test | Verdict |
| --- | --- |
| Unacknowledged responses, delayed acknowledgements, surges, and a gateway without a lease | The new forms had lost the cases of few requests and of a surge. The old ones are back beside them. |
| `TestABusyPortIgnoresMostNewConnectionsUntilItCatchesUp` | As strict, for the new contract. |
| Four on a port that refuses | Rightly deleted, since no code stops listening any more. |
