# Can three times the best rate be served?

This continues [a flood of dials](flood-of-dials.md). **Nothing in how a storm is met was changed,** since no design that we could ship was clearly better.

**The question.** A review held that the `overload` check's 80% cannot be reached at three times the best rate, since the attempts alone fill the machines. A study's prototype, *the door*, had reached it.

**The answer.** Both are partly right. The rate can be served: whenever the clients were not dialling, refusals left room for 87 to 106%. But the first 50 ms decide a run.
The door passed 7 runs of 9 at 2,550 attempts a second for each core, and 1 of 3 at 2,700. It needs both programs at the lowest priority and a refusal once 72 requests are held, and it refuses bursts that must be served.

## Method

A model ran these on the check's rig: four machines of one core, 80 µs a packet, and stock clients that give up after a second. The cluster stayed up between runs, and switches changed the design.
The best rate was fixed at 3,400, and once measured as 3,678. Triggers lasted 3 or 4 s, so the onset weighs about three times as much as in the check. The ten cores were the rig's own, on a virtual host whose load average was 20 to 100.
Each figure is one run's goodput in percent, and a dagger marks a collapse, with over 1,000 attempts timed out. No run lost a lease, but none was long enough to.

## The door

It has 24 requests running and a line of 48, refuses the rest at once, never ignores a dial, and starts nothing while dials exceed 500 a second. We added two things: it empties the line at its first refusal, and starts no work for 10 ms after a late handshake.
[Its patch](patches/door-switches.patch) applies to db50f69f.

| Design | Runs |
| --- | --- |
| Today's gateway | 46, 23†, 14†, 17†, 52, 32, 10†, 9† |
| The same, with programs at nice 19 | 57, 44, 18† |
| The study's door, at nice 19 | 31† |
| That, emptying its line | 11† |
| **That, and no work after a late handshake** | **97, 99, 106, 87, 16†, 87, 33†, 89, 88** |
| The same at a best rate of 3,600 | 96, 2†, 4† |
| The same at the usual priority | 6†, 7†, 11†, 7† |
| The same at nice 5 | 27†, 11† |
| The same at nice 19, with a line of 128 | 16†, 11† |
| A line of 128, and dials ignored from 40 ms of lateness | 67, 54 |
| A line of 256, and the same | 3†, 3† |

The door served 74% with half the CPU and 103% at twice the best rate, and refused nothing in stalls, in one run each. A cold pool that doubled half the best rate for a second, as a lost zone's clients do, had 845, 1,570 and 158 attempts refused.
Today's gateway refused 567, 309 and none of those, though it had had only 2 s to learn the usual rate. So that imitation is harsher than a real zone's loss, and neither design was run through one.

Priority alone made today's gateway worse at twice the best rate: 43†, 35† and 69, against 96, 100 and 103. Our guess is that starved work keeps its connections, and that the limits shrink for the longer queue.

## The door's parts in today's gateway

[This patch](patches/yield-switches.patch) applies to 9aa55df5, and has a trace of each 10 ms. Its *yield* sets programs to nice 19 only while a crowd is being limited, with a fixed limit of 24. An *early* storm begins once requests are that far ahead of twice the usual rate and handshakes are late.
Most rows also shut the port at 40 ms of lateness, and not at 15.

| Switches | Runs | In the model of a lost zone and of stalls |
| --- | --- | --- |
| No work while dials exceed the budget | 48, 12†, 43, 19† | No refusal |
| No work while dials are ignored, until their first echo | 9†, 38, 10†, 9† | |
| That, a limit from the start of a surge, and early at 30 ms | 10†, 39, 47, 10† | |
| All of those, no work after a late handshake, and early at 20 ms | 50, 56, 44, 38 | No refusal for early at 20 ms with the budget |
| Yield and the budget | 66, 52, 34, 51 | |
| Yield, all of those, and early at 20 ms | 81, 67, 64, 4† | |
| Yield, and early at 12 ms | 72, 19†, 92, 19† | **Refusals** |
| Yield, the budget, and early at 12 ms | 88, 87, 87, 77 | **Refusals** |
| That, with the port shut from 8 ms of lateness, and early at 8 | 80, 85, 68, 50† | |
| That, with a limit of 12 and no yield | 27†, 36†, 34†, 30† | |

Each step towards 80% is a step towards refusing a burst. Early at 20 ms is the best that the model allows, but then a clump of a few dozen requests on new connections starts a second of refusals.
That is how [a cut-off zone collapsed a fleet](zone-cut-collapse.md), and we could not run that check, which needs 32 cores. Yielding also needs the privilege to undo it, and would starve programs that share a host.

## The check itself

These ran at `--best 3400` with whole triggers, at a load average of 105 to 165. The second row has the limiter as it was before the census of hot keys. No lease was lost, and stalls drew no refusal in their one run.

| Code | Half the CPU | 2× | 3× |
| --- | --- | --- | --- |
| b8db1834 | **73%, over 10 s**; 96%, 0 s; 93%, 0 s; 94%, 0 s | 95%, 1 s; 92%, 1 s | **12%, 5 s** |
| The same, with the earlier limiter | **79%, over 10 s**; **25%, 7 s**; 86%, 1 s | 91%, 1 s | |

**The failure to recover from half the CPU is a lead that we did not trace.** In the run whose seconds we read, a quarter of all requests went on timing out at the usual load, and almost none was refused. That is one gateway's share.
Our guess is that its port stays flooded: each connection that it answers goes to a request that is about to time out, and is closed with it, while the ignored dials keep the flood going.

## What stands in the way

**Refusing does not end the dialling.** In the traces, a gateway that refused everything from 30 to 50 ms on, and started no work, still went from 13 ms late to 77 ms late by 180 ms.
A client with any request waiting for a connection dials for each new one. A dial with its first answer costs about 420 µs, and a refusal 220, so at 2,550 a second the machine needs 160% of its core.

There are two ways out. Emptying a line gives the client more connections at once than it has waiters, which by calculation has a margin of a quarter before delayed acknowledgements begin at 40 ms, and a tenth after.
Ignoring dials leaves about 700 attempts a second to clear the backlog, keeps the pool too small for the next hiccup, and each ignored dial returns every second.
Either must begin within about 40 ms, when a storm and a harmless clump of 70 requests still look the same. Only the client or a proxy knows which it is.

So we would next change the clients and not the gateway: the study's run by HTTP/2 served 226%. The `trial:3` trigger of `overload-fixed` was not run, and [its obstacle](storm-of-dials.md#what-stands-in-the-way) is unchanged.

## Wrong guesses, and runs that do not count

- We expected an earlier refusal to be enough. Refusing at the surge alone, before any late handshake, gave 65, 67, 92 and 81, which is no better.
- We expected an earlier shutting of the port to be better. It reopens on a timer while the client's backlog remains, and the pool never grows.
- We took nine runs without a collapse for the budget's doing. By itself it gains nothing.
- After a few collapses the client's own cores were full while the machines idled, probably because closed connections had used up its ports. Setting `tcp_max_tw_buckets` to 0 in its namespace ended that. The runs in between are left out, but for the door's 99 and 106.
  The check's client has no such setting, so one collapse may spoil its later triggers.
- A flood is remembered for 8 s, so in the rows with an early storm at 8 or 12 ms, a run that followed a collapse may have begun with the port partly shut.
