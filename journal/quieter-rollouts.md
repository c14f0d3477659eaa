# What a booking waits for on the rig, and a smaller fetch

**The problem.** On the rig at peak a booking's p99 through a rollout was 50 to 60 ms. The goals are 28 ms, at most 1.1 times the p99 before, and a cut no later than before. **The goals for the p99 are still missed.**

**Method.** Twenty machines ran `larkspur-atomic.json` with `--packet-us 80 --standby 15s` and a ramp of 32 s, on a virtual machine that ran nothing else, though its host was shared. Each gateway logged the parts of every booking,
and each process its remote calls. Times are from a request's arrival at its gateway unless they say otherwise. The client sees about 3 ms more at the median, and 4 to 6 at the p99.

## Where the time goes

These are the ranges of three runs of db50f69f on a quiet host, in ms. The machines were 77 to 78% busy, and the busiest 82 to 85%.

| | the claim | the hop and three calls | the commit | all | the p99 |
| --- | --- | --- | --- | --- | --- |
| the round trips alone | 2.4 | 4.8 | 2.4 | 9.6 | |
| steady, the middle fifth | 4.0 to 4.2 | 13.4 to 13.6 | 3.9 to 4.2 | 22 to 23 | |
| steady, the slowest 1% | 6.5 to 7.5 | 27 to 36 | 5.8 to 6.7 | 42 to 50 | 37 to 43 |
| from the command to the cut, the slowest 1% | 6.7 to 6.9 | 33 to 36 | 6.3 to 6.4 | 47 to 51 | 43 to 44 |
| the 3.5 s around the cut, the slowest 1% | 6.6 to 8.5 | 41 to 71 | 6.4 to 11 | 63 to 94 | 52 to 83 |

- **The wait is for full cores, in the calls.** Each takes 3.3 ms at the median and 7 to 8 at the p99, whichever module it goes to. The store and admission add little, even in the tail.
- **The fixes since v0.9.0 show no cost.** Every steady booking overlapped its claim, and the claim and the commit each took one write. The client's steady p50 was 25 to 26 and its p99 40 to 41, within v0.9.0's 24 to 27 and 37 to 46. The two did not run in turn.
- **A rollout's slowest bookings come in three bursts:** the first 0.6 s of the fetch, the new version's handshakes, and the 0.4 s around the cut. Those held 12 to 27%, up to 12%, and 11 to 53% of the slowest 1.5%.
- **The rest of the fetch** raises the median by 3 ms for 7 s.

## The binary travels as a difference

[An earlier try](rollout-speed.md#the-binary-travels-compressed) with Zstandard's dictionaries gained nothing. A change moves most addresses in a program, so its exact matches are short. The manager now finds runs that only resemble the serving binary, as bsdiff does,
subtracts the two, and compresses the result. That takes 0.1 to 0.3 s, once. A node adds the difference to its own copy. If the hash is wrong, or its source has no difference, it asks for the whole file as before. Binaries over 64 MiB are not compared.

| MB sent, for a binary of 24 MB | compressed | the difference |
| --- | --- | --- |
| the trial's two builds, which differ by a label | 12.6 | 1.2 |
| a few lines changed | 12.5 | 5.5 |
| `examples/booking` at v0.9.0 and 85 commits later | 12.7 | 8.3 |

**So the trial flatters it.** Go compresses a binary's debugging sections, and any change to the code rewrites nearly all of those bytes. By the budget's prices, the second row would shorten a fetch by a fifth, and the third by a twentieth.

The first four pieces also leave 30 ms apart, since a stream's whole window used to reach every machine in one burst.

These runs took turns. The new code also had the slower dials below. The host was contended in two old runs and one new, so only the times count, and they are beside those of the three quiet runs above.

| | old, the quiet runs | old, in turn | new, in turn |
| --- | --- | --- | --- |
| the cores' wait for their host, s | 9, 7, 2 | 23, 146, 153 | 45, 3, 14 |
| half of the machines have the binary, s | 7.4, 6.7, 6.8 | 7.3, 8.2, 9.4 | **5.1, 4.0, 4.3** |
| all have | 8.8, 10.5, 11.0 | 8.8, 9.4, 11.3 | **7.0, 5.9, 5.1** |
| command to cut, s | 20.8, 20.7, 24.8 | 21.4, 21.9, 25.2 | 21.3, 16.1, 18.6 |
| the worst p99 of the fetch's first two seconds | 51, 55, 59 | 62, 58, 72 | 50, 36, 46 |
| the client's p99 through the rollout | 52, 50, 51 | 59, 61, 70 | 59, 49, 51 |
| and in the 20 s before | 49, 42, 41 | 51, 56, 60 | 63, 51, 45 |
| a quote's p99 through it | 43, 38, 39 | 42, 44, 49 | 40, 37, 43 |
| an invoice's, which is a plain keyed route | 56, 82, 53 | 60, 63, 72 | 69, 51, 57 |

The fetch is shorter and its first burst is gone. **The p99 through the rollout did not leave the old range.** No request failed in any run.

## The cut

**At a cut every link is new.** A call leaves its partner when clearly more calls than usual are under way there, and a new link takes the usual from its first few. So the first burst looked like a backlog on every machine at once.
Each call that left opened a spare link, and the fleet made 66 to 94 handshakes in 150 ms, with up to 30% more packets. That made a real backlog, which a machine that is 85% busy needs a quarter of a second to clear.

- For its first second, a link may now have up to eight more calls under way. The margin shrinks over its first 128 calls.
- A pool that has partners opens a spare link at most every 250 ms, unless it has no other usable one.
- A version's first dials are spread over 60 ms for each machine, up to a second. On twenty machines, about 200 had come within half a second.

Both columns have the smaller fetch, and took turns ([patch](patches/account-of-a-cut.patch)). A third run without these rules had no cut before its traffic ended, on a badly contended host.
In this prototype the margin had no limit in time, and the node did not search `/proc` as the version left the idle class. That search takes 2 ms, comes 300 ms before the cut, and did not show in the bookings, so it stays.

| | without | with the three rules |
| --- | --- | --- |
| dials in the 150 ms around the cut | 66, 94 | 0, 2, 0 |
| a machine's packets in the worst 50 ms, against about 215 | 258, 273 | 224, 229, 224 |
| a booking's p50 in the worst 50 ms | 54, 66 | 33, 42, 36 |
| its p99 in the second around the cut | 75, 91 | **46, 51, 44** |

**Two wrong guesses.** We first blamed the dials alone. With the second rule and a part of the third, the cut's second still had a p99 of 80, 55 and 93 ms, against 88, 76 and 77. And seven machines hardly showed the burst, since their groups have few spares.
The first rule was not timed by itself.

**The price.** A partner that stalls in a link's first second holds up to eight more of a route's calls from each caller. The last dial may come up to a second later, and the cut with it. Fleets of 512 machines or more dial their keys' owners as before.

## Both changes, as kept

Three more pairs took turns, with `--standby 5s`. **They rank nothing,** since the host was badly contended in five of the six runs. No old run cut before its traffic ended.
The third was overloaded before its deploy, with machines 91% busy, and left 55,888 requests not done. We did not find out why, beyond the host. No other run failed a request.

| | old | new |
| --- | --- | --- |
| the cores' wait for their host, s | 262, 230, 277 | 406, 286, 1 |
| the client's p99 in the 20 s before, ms | 278, 179, 3,817 | 107, 237, 41 |
| through the rollout | 667, 146, none | 91, 93, 46 |
| command to cut, s | 37, 36, 49 | 24, 19, 16 |
| the gateway's p99 in the second around the cut, ms | | 70, 57, 62 |

The one quiet run had 46 ms through the rollout, which is 1.11 times the p99 before, and cut after 16 s. The old code's three quiet runs had 50 to 52 ms and 21 to 25 s, on another host and with `--standby 15s`.
Its second around the cut, at 62 ms, was slower than the prototype's, though no new run had a burst of dials there.

## Not kept

[Variants](patches/idle-turns.patch) took turns of 0.5 s at peak, in three runs. The first idea extends [giving way](giving-way.md) to the kernel's queue. A thread in the idle class echoes a signal, so a call that has a delay goes on only once the core has nothing else to do, or after 8 ms.

| | a booking's p50 | its p99 | a quote's p99 | packets a request |
| --- | --- | --- | --- | --- |
| as it is | 21.7, 21.9, 22.3 | 33.0, 34.2, 35.3 | 35, 38, 35 | 10.5, 10.3, 10.0 |
| such calls wait for an idle core | 20.5, 20.4, 21.1 | 31.6, 30.9, 31.4 | 47, 47, 42 | 10.6, 10.5, 10.1 |
| so do their answers and shared packets, and the thread yields first | 19.6, 19.4, 20.2 | 30.7, 27.5, 31.2 | 55, 57, 53 | 10.4, 10.0, 9.9 |
| answers and shared packets give way only within their process | 21.5, 21.4, 22.0 | 32.6, 32.0, 37.5 | 36, 37, 34 | 10.5, 10.1, 10.0 |
| twice the delay | 21.5, 21.4, 22.1 | 34.3, 31.5, 34.3 | 51, 49, 49 | 10.0, 9.7, 9.6 |
| no collection, as a bound | 21.7, 21.3, 22.2 | 32.7, 29.7, 33.1 | 35, 37, 34 | 10.4, 10.2, 10.1 |

We expected the idle core to take 9 ms off the median, and it took 2. That gains a booking an eighth of its p99, costs a quote half, helps only on one core, and needs a private function of Go's runtime.

## What stands in the way

**28 ms is out of reach at this load.** With no rollout, and with other routes' calls held back for an idle core, the gateway's p99 was still 28 to 31 ms, and the client sees 4 more. Over half of a machine's work is packets, and those that arrive wait in one line.
Only a lower load, or fewer calls than [the least that fit](critical-layout.md#the-least-number), would shorten that.

The old version's standby also begins on every machine in the same instant, 2 s after the cut. On seven machines, `perf` showed its collections and the node's reserve taking a fifth of a core for 0.1 s, and a tenth for 0.4 s more. That was not changed.

## Against v0.9.0

v0.9.0 and `b74e1c15` took turns on the whole rig, with `--steady 28 --rollout 48` and the seeds 531, 532 and 533. All six runs passed, and no request failed.

| | v0.9.0 | new |
| --- | --- | --- |
| the cores' wait for their host, s | 49, 4, 5 | 4, 6, **297** |
| steady booking p50, ms | 28, 25, 26 | 26, 25, 38 |
| the p99 of the 20 s before | 45, 39, 41 | 42, 54, 62 |
| **the p99 through the rollout** | 59, 48, 53 | 49, 46, 70 |
| their ratio | 1.29, 1.22, 1.31 | 1.17, 0.86, 1.13 |
| the rollout's worst second | 103, 76, 101 | 66, 67, 90 |
| command to cut, s | 23, 23, 21 | 18, 17, 22 |
| a quote's p99, and an invoice's, over the whole run | 45, 40, 40; 68, 61, 60 | 39, 42, 53; 62, 62, 88 |
| the servers' CPU for a request, µs | 2,225, 2,135, 2,135 | 2,196, 2,151, 2,325 |

The ratio, the worst second and the time to the cut are better on a quiet host. **The p99 through the rollout is at the edge of the old range, so no gain is shown there.** The second run's ratio is flattered by a slow spell before its deploy.
