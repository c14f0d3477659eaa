# Recovering from a flood of dials

This continues [a storm of dials](storm-of-dials.md), whose design tries to stop a storm in its first 100 ms, and had no way back when that failed.

**The problem.** At three times the best rate, the fleet served 4%, could lose a lease, and had not recovered 10 s after the load fell. v0.8.0 served 24% and recovered in 1 s.

**The result.** At three times the best rate, goodput and recovery are now about v0.8.0's, within a wide scatter. **Both still collapse in most runs, so the `overload` check still fails.**
Twice the rate and half the CPU are served somewhat worse than by v0.8.0, and by TLS the recovery is slower.

## Measured

Three rigs ran side by side, on ten cores each of a 32-core host (AMD EPYC virtual machines), with the old and the new code at once. Each cell has the goodput and the time to recover. The goals are 80% and 3 s.
These are all the runs of the `overload` check with the final code. No lease was lost in any, and stalls drew no refusal.

| Code | Best rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- |
| This design | 3,633 | **76%**, 1 s | **69%**, 1 s | **8%, 6 s** |
| | 3,431 | **73%**, 1 s | **27%, 9 s** | **31%**, 1 s |
| | 2,762 | 108%, 0 s | 109%, 1 s | 83%, 1 s |
| v0.8.0 | 3,536 | 81%, 1 s | **11%, over 10 s** | **10%, 4 s** |
| | 3,280 | 87%, 1 s | 102%, 2 s | **22%, over 10 s** |

The third run passed only because its best rate came out low, which lowers its load. That happens to both designs, and we did not trace it.

The next runs had no stalls and no halved CPU before them. Their new code was the final design, but with a shared limit that grew twice as fast, and work that went on in any flood. No lease was lost.

| Clients | Code | 2× | 3× |
| --- | --- | --- | --- |
| Plain | New | 66%, 1 s; 82%, 0 s | 6%, 7 s; 15%, 1 s; 35%, 3 s; 27%, 6 s |
| | v0.8.0 | 94%, 3 s; 80%, 2 s | 5%, 6 s; 20%, 1 s; 24%, 1 s; 22%, over 10 s |
| TLS | New | 46%, over 10 s | 29%, 8 s |
| | v0.8.0 | 38%, 7 s | 19%, 4 s |

In earlier rounds v0.8.0 served 12 to 46% at 3×, and recovered in 1 s in four runs of eight. By TLS at 2×, both designs have had over 100% in some runs.

These are other checks of `.ci/faults`, one run each, with the final code.

| Check | Result |
| --- | --- |
| `overload-fixed` | **Failed.** `impatient:3` gave 35% and 7 s, and `trial:3` gave 116% with no recovery in 10 s. No lease was lost. |
| `busy-zone-cut` | Passed. 0.12 s of traffic failed, and 81 attempts were refused. The p99 was **3.6** times steady, and 1.52 through the return. The host kept its cores waiting for 89 s in all, and we did not trace that p99. |
| `busy-zone-kill` | Passed. 0.05 s of traffic failed, with no refusal. The p99 was 1.37 times steady, and **1.85** through the return. |
| `busy-zone-loss` | Passed, with no refusal or failure. The p99 was 1.39 times steady, and 1.12 through the return. |
| `short-of-room` | **Failed,** with 97,934 violations. 194,977 of 1,132,746 requests were not done, and about 100,000 of those ended in a dial that timed out. A port that ignores dials cannot tell a booking from a quote, which is probably the cause. |
| `crowd-search`, `crowd-customer` | Both passed. The p99 was 1.7 and 1.6 times steady, and 0.7 and 1.0 s in the worst second. |
| `zone-kill`, `zone-cut`, `zone-loss` | All passed, with no refusal. Of 88,622 requests, 34, 123 and none were not done. |

## What v0.8.0 did

Once requests wait a second in the client, each is sent three times, and each attempt dials. The check's client then has about 19,000 dials pending, which is all that its 20,000 descriptors allow, and TCP repeats each for 30 s.

A trace of v0.8.0 showed about 100 handshakes a second throughout, never over 175 ms late, with some work done in every second. Ours swung between answering none and 900 a second, and was 1.2 s late.
Ignoring dials makes the handshakes prompt and can leave the cores idle, and we took either as a sign to open the port. **v0.8.0 limited the rate of answers, and we limited only their share.**
After the load fell, the repeated dials also looked like a new storm, so we went on holding work back and refusing the usual load.

## The design

A storm whose handshakes get 150 ms late is a flood (`flood.go`). Nothing changes before that, so a lost zone is met as it was.

| Step | At 3×, in shorter runs |
| --- | --- |
| The port answers 100 dials a second for each core, and more for each prompt handshake. It goes by the kernel's count of those that it ignored. | By itself, 11% and 4 s, in one run |
| The hurry ends once requests come at under 1.5 times their usual rate, unless clients are leaving. | With the first, 33% and 1 s, in one run. Without the first, 5 to 11%, and 5 to 10 s or more |
| Work goes on under the shared limit. | With the first, 22% and 4 s. With both, 21 to 35%, and 1 to 4 s |

Most of these began while the flood before them was remembered, which adds about ten points, since their first second is served in full.
Lines also shed as soon as a hurry begins. They had waited for a reading of saturated cores, and in one trace held the client's whole pool for 200 ms on an idle machine.

| Tried, and not kept | Result |
| --- | --- |
| Refuse at the first late handshakes of a surge, or at the surge alone | Nine storms of 18 were stopped, against 5 of 13. The surge alone refused requests in the model of a lost zone. |
| No work in a storm's first second while any dial comes | 5 to 89%, with no clear gain |
| Never ignore a dial, or answer at least an eighth | 3 and 9%, each with a lease lost |
| Estimate the dials from the handshakes that finish | 3 to 22%, and a lease lost in one of five |
| Limit the rate from the port's first shutting | 6 to 40%, and 4 to over 10 s |
| Take 60 ms for a flood, with or without a crowd | The model collapsed for good at 2× and with half the CPU. |
| Shut the port for the repeated dials, in place of the limit on the rate | With half the CPU, 44 and 45% and no recovery |
| A shared limit that grows twice as fast | 66 to 82% at 2× in the last four runs, which is no clear gain |
| At least 16 requests in flight in a flood | 44 and 49%, but 7% by TLS. It deserves more runs. |

[A patch](patches/flood-switches.patch) has the trace, and the switches of those that came before the limit on the rate.

**Wrong guesses.** We spent the first rounds on reacting sooner. But in the traces the client itself stalls for 100 to 200 ms as it begins to dial, so whether a storm is stopped is mostly chance.
We also took v0.8.0's 24% and 1 s for its usual result, and it is among its better ones.

## A gateway that is not flooded

About eight late handshakes could shut the port, as on a host that its hypervisor starves. So could requests that waited for a slow shard, with no late handshake at all, on cores that were 65% busy.
Ignoring so few dials wins no CPU. The port now shuts only if the cores are over 80% busy and each gets 250 dials a second. `TestAGatewayThatIsNotFloodedIgnoresNoDial` has five such cases, and all failed before.
A starved machine whose cores are full, and whose clients dial that often, still ignores dials.

## What is still weak

- **A lease is still not safe.** One was lost in a run at 2× with an earlier form of the limit. In two others the packets were 3 to 5 s late although almost no dial was answered, and we did not find what filled the machine.
- **A flood is remembered for 8 s or more.** A second overload in that time is met late. With half the CPU just after a collapse, one run served 15%.
- **The check's client runs out of descriptors,** which bounds its dials. The model's has no such bound, and does not recover from a collapse.
