# What state costs a request

## The problem

On 8 cores Larkspur ran at 11,100 requests/s and 656 µs each without state, and at 5,900 and 1,125 µs with it. A request has only 1.1 store operations.
The search also ended with 6.6 cores busy, which looked like a serial bottleneck: a hot key, the fsync, or the leader's one goroutine.

All runs are `bench/run --only state` or `storeload` on 32-core AMD EPYC virtual machines. *Shared* means one on which other jobs ran on other cores, and moved
a request's CPU by a tenth from one try to the next. Variants were switched inside one running cluster, by [a patch](patches/store-thrift-knobs.patch).

## Where it goes

About half of the 470 µs was not state. At the same 5,000 requests/s, and with the default `GOGC`, a request without state took 830 to 940 µs, on a quiet machine.
A busier system shares more wake-ups, and that benchmark also gives it `GOGC=400`. With state, on the shared machine, it took 1,070 to 1,110, of which:

| | µs a request | of that |
| --- | --- | --- |
| the shard's leader | 165 | Go's scheduler 29%, deciding and sending a batch 22%, reading sockets 18%, its log 16%, replies 9% |
| its two followers | 130 | their logs 31%, Go's monitor thread, which polls while an fsync runs, 22%, reading 15%, the scheduler 14% |
| the ledger, in the gateways | 19 | mostly the write to the socket |
| tables, in the processes | 21 | the same; encoding and combining are 4 |

Pebble's lookups took 6 µs. Storing held rows, compactions and the collector were smaller still. A batch holds about five writes, and costs three fsyncs, four packets and
some thirty context switches, whatever it holds.

None of the three suspects was the limit. The busiest process ran for half of each second, and at the limit the processes spent as long waiting for a core as running. A process
with `GOMAXPROCS=1` is then full. The store made as many context switches as everything else together, and went on at its full pace however long requests queued elsewhere.

## Options

Shared; 6,000 requests/s, which overloaded it; four tries of 3 s each, in turn.

| | the store's µs a request | booking p99, ms |
| --- | --- | --- |
| as it was | 286, 320, 307, 318 | 205, 137, 270, 109 |
| **kept:** appends at once only to the follower that a commit needs | 258, 272, 258, 242 | 136, 116, 169, 60 |
| and reads go in the batch of writes, which is applied by whoever commits it | 226, 234, 249, 255 | 185, 267, 120, 119 |
| all that, and a batch every 2 ms | 169, 215, 217, 268 | 51, 132, 96, 90 |
| every 4 ms | 160, 132, 215, 196 | 71, 47, 88, 118 |
| **kept, without the third row and with [a second condition](#the-first-pacing-was-too-eager):** 1 to 4 ms, by how long the server's threads wait for a core | 170, 185, 186, 224 | 58, 85, 67, 93 |

- **A spare follower** gets 10 ms of the log as one packet and one fsync. Whoever is furthest on is the prompt one, so a follower that stalls costs one wait of 10 ms, and no detector
  is needed. Deferring for 4 ms could not be told from 10. At first up to 256 KiB could wait, and at 50,000 writes/s p99 was 12 and 14 ms against 8 to 10, with no CPU saved.
  So 16 KiB now go at once. Later runs were too noisy to show whether that was the cause.
- **The third row** saves under 2% of a request. It would run a state machine on a socket's reader, and make reads wait for the disk. Not kept.
- **A fixed 2 ms** added about 2.5 ms to a booking's median when there were cores to spare.
- **We expected the time of a commit to show a shortage of cores**, so that fewer batches under way, or an interval as long as a commit, would adapt by themselves. At 5,500 requests/s
  neither changed the store's CPU (230 to 287 µs against 237 to 260). Its threads sleep often, so they get a core soon. The commit's time would also stretch batches for a slow network, where that is wrong.
  The scheduler's own count of waiting did better: here it was about 0.35 of the running time at a p99 of 17 ms, 0.6 at 30 ms, and over 1 in overload.
- **`GOMAXPROCS=2`** took 198 to 230 µs in those runs, and leaves nothing for a burst. Not kept, [as before](store-speed.md).
- **`O_DIRECT`** for the log: an append took 53 to 56 µs of CPU against 60 to 66, in about the same time. Not built.

## The first pacing was too eager

On a quiet machine, f753d06 against the same with the kept changes, in turn, three times each. A search (`--warm-up 24s --seconds 4`) and a fixed rate ran side by side, on separate
cores and one disk.

| | before | spare follower, guesses, and pacing by the threads' wait alone |
| --- | --- | --- |
| best rate, requests/s | 5,792, 5,295, 5,879 | 7,661, 8,173, 7,111 |
| µs a request at that rate | 1,091, 1,202, 1,120 | 897, 835, 956 |
| at 5,000/s: µs a request | 1,209, 1,226, 1,249 | 1,016, 1,023, 1,121 |
| at 5,000/s: booking p50, ms | 12.2, 12.3, 13.2 | **16.5, 17.2, 18.7** |
| at 5,000/s: booking p99, ms | 33.9, 29.3, 27.9 | 27.2, 29.0, 30.6 |
| at 2,000 to 2,700/s: booking p99, ms | 18.3, 14.5, 15.1 | **23.4, 21.6, 22.1** |

The rate rose by a third, but bookings were slower with half of the cores idle. We had fitted the threshold on one machine. On this one the threads waited about as long as they ran
even at light load, probably because waking an idle virtual core counts as waiting. On the shared machine, 400 s at 50,000 writes/s on four cores, 70% busy, also had p50 5.2 ms and p99 25.9.

So batches then spread only when the process's cores were also over 80% busy, and fully at 90%; [that was too late](#the-second-pacing-came-too-late). Busy cores alone would not do, since a starting version fills them at idle priority.
With that, one search on the shared machine reached 6,586 requests/s at 872 µs, with p50 9.5 ms. Ten seconds at 50,000 writes/s had p50 2.6 and 2.3 ms and p99 13.3 and 11.3, against
2.4 and 2.3, and 7.7 and 11.6, for 0c8e8ea. The ten minutes were not run again.

## Fewer round trips

A booking's four operations depend on each other, and each must be durable before the next may act, so we found none to remove. A [loser's commit](store-turns.md#guesses) could go.
Reads under a leader's lease were not built: they are a twentieth of Larkspur's operations and on no booking's path, and would make the group's safety depend on clocks.

## A failover that got slower

A spare follower's log is behind, so it cannot win an election, and the next seat now takes its turn. Even so `TestFailoverTime` failed, at 1,995 ms. The trace showed two
candidates that began in the same millisecond and split the vote. The old code did that too, in seeds beyond the test's. Now the one with the worse log, or the higher seat, gives way.
In 2,000 simulated losses of a silent leader the worst went from 2,332 ms to 1,053, and the median from 764 to 771.

## A booking's latency

At 6,500 requests/s a booking's four operations take about one batch interval each: p10 was 5.0 ms, and p50 6.6. A commit takes about 0.5 ms. We looked for a setting that lowers the p99,
and found none. [Variants](patches/rollout-knobs.patch) took turns of 1.5 s in one cluster, six each, on the shared machine.

| | booking p50, ms | the median turn's p99 | the store's share of a core, % |
| --- | --- | --- | --- |
| **as it is** | 6.6 | 11.4 | 98 |
| a batch every 0.5 ms | 5.6 | 12.5 | 144 |
| every 1.5 ms | 8.1 | 15.8 | 83 |
| `GOMAXPROCS` of 3, 2 and 1, not 8 | 6.6, 6.6, 7.0 | 11.3, 11.8, 12.6 | 93, 89, 81 |

Half of the store's CPU is in the kernel, and no function of ours takes 1% of a core by itself. Reading clients' sockets once a batch, and not at each arrival, could save about
what one processor does, which is 2 to 3% of a request. It needs a poller of our own, and was not built.

The tail has stalls, one of which was [the storing of sealed rows](quiet-rollout.md#the-stalls-that-were-left). Two turns of 40 s each:

| | booking p99 of each turn, ms | p99.9 |
| --- | --- | --- |
| as it was | 14, 15 | 27.5 |
| **kept:** a batch of the right size, filled in stints | 14, 12 | 23.9 |
| and flushes rest too, compactions rest 8 times as long as they work, and trimming the log forces no seal | 12, 15 | 29.9 |

The last row was meant to stop all three replicas from sealing together when their logs grow long. It did, but the latency did not show it, so it was not kept. Longer rests [came later](quiet-rollout.md#what-makes-a-small-burst-large).

## The second pacing came too late

At 6,300 to 9,000 requests/s, with other work on the host's other cores, the 8 cores were only 75 to 80% busy even in overload, while the store's threads waited 1.3 to 2.2 times as long as
they ran. So the spacing, which began at 80%, hardly ever acted. When it did, it followed the last 250 ms, and turned a burst of other work into longer waits.
[Variants](patches/rollout-lift.patch) took turns of 1 to 2 s in one cluster. Each cell is booking p50 and p99 in ms, over 3 to 14 turns.

| a batch every | 3,000/s, 44% busy | 5,000/s, 66% | 7,000/s, 75% | the same on tmpfs | 9,000/s, 79% |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 8.4, about 11 | 9.9, 20 | 16.4, 47 | 9.8, 23 | |
| 1.5 ms | 9.8, 15 | 12.2, 25 | 15.2, 36 | | |
| 2 ms | | | 15.7, 33 | 11.8, 24 | 31, 108 |
| 2.5 ms | 12.8, 19 | 13.2, 20 | 15.5, 28 | 13.1, 27 | |
| 3 ms | | | 16.5, 30 | | 33, 107 |
| 4 ms | | | | | 20, 54 |

The last column has three turns each, and three more at 3 ms, without rounds, gave 18 and 36. So no fixed interval will do, and the best one begins to grow at about two thirds busy. A first rule started at 60% and was full at 85%, by means over 3 s. In 14 turns each at 6,300 requests/s:

| | booking p50 | p99 | the median turn's p99 | p99 of quotes, which use no store | the store's share of a core, % |
| --- | --- | --- | --- | --- | --- |
| as it was | 20.5 | 84.5 | 48.2 | 37.4 | 142 |
| that rule | 20.4 | 42.5 | 33.9 | 16.2 | 112 |
| a fixed 2 ms | 19.3 | 42.5 | 38.6 | 20.2 | 127 |
| the same with `GOMAXPROCS=2` | 19.9 | 42.9 | 35.6 | 19.6 | 114 |

The host's load was 20 to 36 in that run, so it shows the gain where cores are shortest. On tmpfs, spacing saved CPU and no latency.

But whole runs at 7,000 requests/s, which then overloaded the cores, had a steady p99 of 83 and 71 ms with that rule, against 62, 49 and 64 without. So 12 more turns each were taken there, at 81% busy:

| | booking p50 | p99 | the median turn's p99 | p99 of quotes |
| --- | --- | --- | --- | --- |
| as it was | 25.1 | 52.5 | 45.6 | 27.1 |
| the first rule, which gave 3.4 ms | 27.0 | 55.2 | 44.8 | 20.5 |
| full only at 100%, which gave 2.6 ms | 24.4 | 61.6 | 43.2 | 26.3 |
| **2 ms from 70% to 85%** | 23.0 | 49.4 | 40.4 | 24.1 |

The last was kept, joined to the old rule from 83% up. A reading over 90% counts for half of the mean, so an overload is still followed within a second. Those two parts were not tried in turns.

- **One processor** for the store took a fifth off its CPU, but background work then held up batches: p99 was 77 ms against 36. Two saved a tenth, and had some such turns. Not kept.
- **Large batches gain nothing.** At 50,000 writes/s the new rule raised p50 from 2.8 and 2.7 ms to 3.8 and 3.3, and saved no CPU. So a batch waits no longer than 56 operations take to arrive.
  Side by side for 20 s, p50 was then 3.3 and 2.8 ms against the old 3.4 and 2.7, and p99 11.4 and 7.5 against 13.7 and 8.9. CPU was the same in one pair and 9% higher in the other.
  [Resting flushes](quiet-rollout.md#what-makes-a-small-burst-large) cost about 5% at that rate. The ten minutes were not run again.
- **Most of the leader's cost is for each message**, not each batch: with 2.5 times fewer batches the store still took four fifths of its CPU. Reading its sockets once a batch is the next thing to try.
