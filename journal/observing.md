# Observing without paying for it

The problem: a booking makes 30 calls, and a local one costs under 100 ns. Anything done for each call can cost more than the call.
And every new port is a way into a cluster whose other links are all mutual TLS.

## Traces: skip the calls of a trace that is not sampled

The usual instrumentation starts a span for every call and lets the sampler decide. We built that
([patch](patches/span-for-every-call.patch)) and one that asks the SDK only at the request, and then merely carries the decision.
`BenchmarkCall` in `placewellotel`, medians of 3 on 2 cores of a loaded AMD EPYC host:

| empty call | no tracer | unsampled, a span for each call | unsampled, carried (kept) | sampled |
| --- | --- | --- | --- | --- |
| local | 85 ns, 1 allocation | 801 ns, 7 | 95 ns, 1 | 2,950 ns, 12 |
| remote, over a pipe | 7.4 µs, 6 | 12.5 µs, 26 | 8.9 µs, 14 | 18.1 µs, 37 |

The price is that a sampler cannot pick out a call inside an unsampled request. We accepted it.

The first version of this benchmark put a local call at 1.5 µs with no tracer, which would have made the two designs look only twice apart.
A profile showed system calls in the planner's meter: the benchmark's loop ran inside one long call, and an edge's first call is always metered.

The span rides in the call's metadata. That path already gives a local and a remote method the same context, so the agent needed no
second way to carry it, and the test can demand one tree of spans under every layout.

The gateway is Placewell's process, not the user's, so it has no tracer provider. We did not build an exporter into the node, which
would need settings of its own and a sampling decision that agrees with the program's. The gateway passes on how long the request waited, and the process
draws that span. What is lost: refused and replayed requests, the hop, and the storing of the answer.

## The dashboard is drawn by the manager

The question at 3 a.m. is "what did the last rollout do to latency", and it is asked afterwards. A page that polls `status` starts
with empty charts, so the leader keeps ten minutes of points. It also draws the HTML: layout is then Go with property tests, and
`html/template` escapes users' text. That costs 12 ms a refresh at 600 machines. We did not build a version that draws in the browser.

Groups overlap (in one real run `booking` was in 7 of 8), so they cannot be boxes round nodes. Each module has a stripe for each of its groups.

Looking at real pages found what assertions had not: Larkspur's graph filled two thirds of its card, the rate chart hid the rollouts'
bands, and one machine's module list squeezed the column of troubles to a word's width. Names were first cut to 12 letters; with a wider
font they ran into the replica count, so they are now cut by width.

## A page that does not mislead

A model-labelled trial as an operator, in a real browser, found that the page could stay green while it was frozen or the program was crashing.

- **Selected text** used to freeze the whole page, so that a refresh would not drop the selection. A warning alone would have left the header stale.
  Now each part of the page is replaced separately, and only the parts that hold the selection wait, outlined.
- **A stalled connection** never failed the fetch, so nothing warned. The page now warns after 3 s, since a silent store server alone costs a
  refresh 1 s. It gives up after 12 s, so that the command's own error, which comes after 10 s, can arrive first.
- **The rollout's bar** showed elapsed time on the scale of the longest rollout, so the active one was often full. It now shows ready processes
  against a mark for the cut. Ended rollouts have no bar, because one picture with two meanings was the fault.
- **A crash** is red while the process has a problem, and amber once it runs again. A status has no time of the last crash, so the amber stays
  for as long as that process's count does.

## Measuring it

Our first runs used Larkspur's real memory limit on 6 machines. Three runs got placements with 5.5, 8.0 and 8.4 remote calls a booking, so
they could not be compared. We expected room for every module to fix the placement. It did not: 0.8 to 1.8 remote calls remained, though
with little effect on CPU.

We then alternated modes at 600 requests/s on 4 cores of a host with much other work. Runs with nothing on gave 2,522 to 2,705 µs, and
sampling every request came out *cheaper* in two pairs of three, so CPU there measured the neighbours. Booking p99 was 22 to 40 ms off;
26, 44, 82 watched; 71, 51, 70 profiled; 62, 23, 57 with 1% traced; and 45, 84, 313 with all traced. We did not find out how much of that
was chance. Tracing everything may hurt the tail on cores that are already contended.

On an idle 32-core host we ran five trials side by side, 6 cores each, in rounds that alternated between all off and one of each mode.
CPU for a request in µs, and booking p99 in ms:

| round | cores 0–5 | 6–11 | 12–17 | 18–23 | 24–29 |
| --- | --- | --- | --- | --- | --- |
| 1, all off | 2858, 31.4 | 2850, 26.9 | 2822, 32.5 | 2848, 30.9 | 2820, 32.0 |
| 3, all off | 2622, 21.1 | 2652, 19.2 | 2651, 21.1 | 2614, 19.3 | 2654, 20.4 |
| 5, all off | 2595, 21.9 | 2572, 18.3 | 2563, 19.4 | 2574, 20.6 | 2556, 19.2 |
| | **off** | **watched** | **profiled** | **1% traced** | **all traced** |
| 2 | 2692, 18.5 | 2731, 19.6 | 2673, 19.1 | 2717, 18.5 | 2840, 20.1 |
| 4 | 2543, 18.7 | 2593, 20.7 | 2595, 20.7 | 2570, 20.5 | 2667, 20.7 |
| 6 | 2581, 19.5 | 2608, 19.6 | 2601, 21.2 | 2663, 19.5 | 2755, 20.6 |

Even there, rounds drift by 12% while runs within a round agree to 1.5%. Against the round before it, tracing everything in round 2 cost
0.7%; against the control beside it, 5.5%. So the manual compares within a round.

Not measured: the counters that are always on (a clock reading and a second tally for each request at the gateway, three additions for
each batch at the store), since no build is without them; a real exporter; and any of this at 600 machines.
