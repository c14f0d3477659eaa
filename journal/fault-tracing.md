# Tracing failures to faults

**Problem.** A killed machine should fail only the requests that were on it. The trial counted failures near a fault, and excused them all,
wherever they happened. A run on 600 machines had 1,980 requests not done, and nothing said whose they were. The review is model-labelled.

## Where the cause comes from

| option | verdict |
| --- | --- |
| The nodes' logs | Not built. A gateway logs one cause a second, with no request ID, and on real machines the checker cannot read them |
| The audit log | Not built. It costs a write for every method, and a call that never arrived is not in it |
| The trial's handler answers with its error | Not built. The gateway replaces a failed response, and a 200 would change the outcome under test. It also cannot see the gateway's own hop |
| The runtime tells the client, if the program asks | Kept: `TellCauses()`. It belongs to the program, so no node needs a flag, and it runs only when a request fails |

The cause travels where the body of a failed answer would, which older nodes ignore. Three things were needed besides the last response:

- **The cause is stored with the key.** A client leaves a silent connection after 4 s and the runtime after 8, so most causes of a partition are read from a replay.
- **An error names each machine that it leaves.** A cut-off machine's own errors name only healthy peers, or nobody: "no reachable replica of module auth".
- **A request that outlives its client is probed.** The first run at peak load failed the new check, with 10 of 1,251 requests untraced. All were on the 2-second
  route, due just under 2 s before a partition, and still `running` when their clients gave up at 10 s. That fits an 8 s wait for the silent machine, but I could not show it
  for those ten. With the probe, none was untraced in the later runs.

My first rule counted every gateway that an attempt reached. A request left `running` is retried some 35 times, and so meets most of a small fleet: four requests of a killed
machine were put down to a partition 8 s later. Gateways that only turn a request away or read out its key's record no longer count.

**It can fail.** A scenario kills a second machine behind the checker's back: 15 failures were traced to the first, and the other 9 were violations. With `conduct`, `load` and
`check` on one host, 12 failures passed when the right machine was listed, and were 12 violations when another was.

**Still loose.** A client that times out names only its gateway, and a gateway that times out only its entry process, so such a request may be accused wrongly. A request that
touched a struck machine and failed for another reason is excused. For a fault of a module, any process on the same machine counts.

## What the workloads showed

Eight workloads ran with `--audit --strict`, all at once on 12 cores. Seven passed, and every failure during a fault of machines alone was traced. The eighth,
[the hot owners](runs/faults-hot-owners-workload.json), **failed** with 17,991 violations. Its median was 759 ms in the first 5 s, before any fault, and most of its failures were refusals for overload,
so I put it down to the other seven. Alone, on later code (87c9070) with a new limiter, it passed: 1,630 of 267,049 not done, all traced.

## The goals at peak load

`docs/guarantees.md` at ff403fc has the figures. Every goal but the hold was met in five runs: one before f4ffe22, without the probe, two at it, and two at 87c9070,
after changes to the limiter and the store. The last two were the quietest, yet in them a lost machine twice left booking p99 at over three times what it had been (12 to 40 ms and 15 to 52 ms;
each is 1.5 s of bookings). I count that as back, since faults of managers alone, which no request waits for, moved it nearly as much. The benchmark now counts
every short route, not only bookings, and one partition outlasts the 8 s for which a call waits.

The hold had been measured with 1 machine of 12 cut off, at under 3 ms. With 1 of 100, on 12 cores of which about 8 were in use, it was over 20 ms in 3 cuts of 6, and 41 and 14 ms in a run that logged
each grant. There a lease's round trip rose from a median of 2 to 7 ms to one of 17 to 45 ms for requests sent in the last 20 ms before the cut. I guessed that asking every 2 ms swamps the leader,
and tried three paces in turn through nine rollouts with no fault ([patch](patches/hold-paces.patch)). The gap is the time in which a gateway may admit to neither version:

| time between a node's requests | longest hold, ms | median gap, ms | widest gap, ms |
| --- | --- | --- | --- |
| 2 ms (kept) | 15, 12, 37 | 13, 11, 9 | 23, 21, 18 |
| 6 ms | 20, 17, 20 | 8, 7, 16 | 21, 15, 23 |
| 2 round trips | 14, 15, 21 | 7, 10, 7 | 16, 23, 14 |

None stays under 20 ms, and three cuts each cannot tell them apart, so nothing changed. The unreachable machine is not the cause, since these had none. In three of the four cuts over 20 ms,
the gateway woke 11 to 27 ms after it could have admitted the request, which points at the CPU that 100 machines shared. With the managers on two cores of their own, the median round trip in
the last 20 ms was 8 to 20 ms, and the one cut made under load held 9.5 ms, but its widest gap was 36 ms. I did not measure 100 machines with a core each.
