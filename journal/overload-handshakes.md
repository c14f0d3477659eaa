# Overload: judge a machine by its handshakes

This continues [overload-connections](overload-connections.md), and replaces its signal and its rules for the port. The host was shared, at a load average of 40 to 300.

[A later check](check-handshakes.md) supersedes it in part: responses are sampled again, jitter is allowed for, and TLS has more turns.

**Problem.** Straight at the gateways, a burst of 3× left 4% of the goodput, and one of 2× often did too.

**At 80 µs a packet, 2× now holds and 3× still collapses.** The limit is about 2,200 attempts a second for each core. Over TLS there was a worse collapse, which is cured.

## Where the CPU goes

A copy of the rig's wire counted packets by kind every 10 ms, on two machines that each served 920 requests/s at best. One machine's counts in half a second at 3×, with c52af5d:

| From | SYNs in | Requests in | Bare ACKs in | Responses out | The wire's share of the core |
| --- | --- | --- | --- | --- | --- |
| Before | 0 | 311 | 51 | 307 | 26% |
| 0 s | 1,011 | 524 | 649 | 105 | 54% |
| 0.5 s | 1,502 | 1,299 | 758 | 666 | 85% |
| 2 s | 4,204 | 12 | 83 | 210 | 95% |
| 2 s after the burst's end | 5,787 | 0 | 0 | 44 | all |

- The clients' spare connections last 20 ms. From then on every request dials, for as long as any request waits for a connection.
- The old gate took its readings as requests arrived. For 175 ms almost only handshakes arrived, so it acted after 350 ms.
- The collapsed state is a receive livelock. A dial outlives its request and repeats its SYN for 30 s, and each request makes three. No rule in the node reaches those packets.

**The roofline.** While any request waits for a connection, each costs at least a SYN, a request and a refusal. At a measured 86 µs a packet and 55 µs in the node, a core passes 3,190 such attempts a second.
Only the margin between that and the load clears the waiting requests, and it must do so before the ignored SYNs return, a second later. At 2,550 a second, with no work started, that took 0.5 to 1 s.
So whether 3× holds depends on what a request costs beside a packet, and a faster runtime makes it harder.

## The design

| Rule | It replaces |
| --- | --- |
| The port reads the kernel's round trip of each new connection, less that client's quickest. Four late ones in a row mean that the machine is behind | Sampled responses, whose acknowledgements a client may delay by 40 ms, and a detector of surges |
| A machine that is behind starts no request. If it is still behind and saturated after 40 ms, it refuses at once | Waiting 120 ms while it admitted everything |
| After a silence, a machine has twice as long to catch up | A clock that stopped in stalls |
| The port then ignores nine SYNs in ten, until the ignored have come back or the cores go idle | Ignoring all, then refusing all for 1.5 s, then a trial |
| TLS handshakes take turns, newest first. A crowd of them also means that the machine is behind, and they then get a fifth of the CPU | Nothing |

**Handshakes alone were not enough.** HAProxy keeps hundreds of spare connections, so at 160 µs a packet it filled a machine's queue before it dialled, and its handshakes then timed out.
One machine got 26 to 33% at 3×, where the old code got 96 and 77% of a best rate a fifth lower. So the responses to requests that queued for 50 ms are still followed, and count as late handshakes.
That gave 50 and 66%. The old code gave 64 and 55% under the same load, but lost 160 to 408 attempts where this loses 2,000, and recovered in 1 s where this once took over 3. **So that case is probably still worse.**

Any other request no longer causes a sample or its system calls, and a new connection causes one more. Admission still has six mechanisms, since the others were not touched.

## Measured

    bench/rig/rig workloads/larkspur.json --machines 2 --room 4 --memory-scale 0.02 --packet-us 80 --triggers impatient:stalls impatient:half impatient:2 impatient:2.5 impatient:3

We ran the counting copy of that. Each cell is the goodput, as a share of what the CPU allows, and the time to recover.

| Code, and best rate | Half the CPU | 2× | 2.5× | 3× |
| --- | --- | --- | --- | --- |
| Before, from [the last check](check-overload.md) | 79 to 88% | 2%, 101%, 114% | | 4 to 5%, never |
| Handshakes alone, on eight quiet cores, 1,714, one run | 102%, 0 s | 134%, 2 s | **75%, 5 s** | **8%, never** |
| **Today's**, on the same cores, 1,746, one run | 94%, 1 s | 111%, 3 s | not run | not run |
| Earlier forms, on four busy cores, as if 1,700, mostly with shorter triggers | 97 to 118% in four runs | 120 to 147% in four | 64 to 86% at 2.6× in three | never recovered in most |

Stalls drew no refusal with today's rule for silences, and 98 in one run of three without it. The trial's clients got 101% at 2× from an earlier form, and still had not recovered after 10 s.

Behind HAProxy, on the quiet cores, handshakes alone gave 99 and 95% of the whole best rate at 3×, against 83 and 72% in the last check.

With `--tls --machines 1 --room 8 --packet-us 0`, and triggers of 4 or 5 s, before responses were followed:

| TLS handshakes | Best rate | Half the CPU | 2× | 3× |
| --- | --- | --- | --- | --- |
| As they come | 1,498 | 0% | 0% | 0% |
| Turns, whose share falls to a fifth as the cores fill | 1,368 | 61% | 58% | 20%, 25% |
| The same, and a crowd counts as lateness | 761, run as if 1,400 | 69% | 88% | 10%, 14% |
| Rests only once the gateway refuses, and no silence excuses a crowd (**kept**) | 1,182 | **78%**, 1 s | 86%, 1 s | 89%, 1 s; 94%, 3 s |

In the first row the clients never got past their start, at 70% load. In the third, slow handshakes made 128 callers dial so often that they were refused.
The best rate counts a start with new connections, so the kept form may have lowered it too. One run on busy cores does not tell.

## What failed at 3×

| Tried | Result |
| --- | --- |
| Accepting every connection | Collapsed in most runs. One costs four packets, since the client acknowledges its first response at once |
| Refusing within 25 ms, by a count of arrivals that knew the load | The waiting requests cleared in 125 ms, and were back 250 ms later |
| Queues of 8 ms in place of 20 | No better |
| Listening again at the first prompt handshake | It lets 70 more in at once, and the storm starts again |
| Programs always at nice 10, so that packets go first | Survived about half the runs, with 56 to 129%. It would starve programs on a shared host, and a kernel gives packets that priority anyway |
| The same, only while the machine is behind ([a sketch](patches/overload-programs-yield.patch) on 903e108c, with switches for most of these rows) | Not clearly better than without |

Our wrong guess was that an early enough signal would do. The clients, which have a core for each two machines as in `.ci/faults`, also run out of CPU while they dial. We did not separate that from the machines' limit.
