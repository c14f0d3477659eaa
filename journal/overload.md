# Overload: telling a queue that grows from one that will pass

**Problem.** At twice its capacity a cluster must keep 90% of its best rate and recover within 2 s. Yet with no
fault no request may fail, so a stall, a burst or a starting version must cause no refusal. Latency cannot be the signal,
since some requests rightly take 2 s.

**Signal.** A reply says how long its handler ran, less the waits of the handler's own calls. The rest of the round
trip is queueing, at any depth, and no clocks are compared. Each route of each gateway has a limiter. It does nothing
until the queue has kept growing, and then limits the requests in flight so that the wait stays near 40 ms.

## What was tried

The model in `internal/overload` puts 1 to 12 gateways before one processor, with 1 to 4 hops and up to half the
requests sleeping 2 s. The real test was two nodes, a manager and a store confined to two cores of a busy host, with a route that
makes two calls to an isolated module, about 700 requests/s of capacity, and 1,400 offered.

| step | result |
| --- | --- |
| Longest single wait as the signal; act after 1.5 s of growth past 0.5 s | Model: full rate, but a neighbour that took half the core for 3 s caused 1,100 refusals. With half the requests slow, 120 to 240 were still refused 2 s after the load fell. |
| Waits summed along the request; act past 1.5 s; a slow route's correction spread over its latency | Model: a 1 s burst at three times capacity caused about 200 refusals, because a request with several hops keeps the count in flight rising after the burst. |
| Twelve rises of the *least* wait in half-second periods, steep ones counting twice (157368b) | Model: everything passed. **Real: it did not act in time.** Latency reached 12 s and more, and over 8,000 requests were lost. |
| *Mean* wait over 1.5 s periods, two rises; and the transport fixed (see [transport](transport.md)) | Real: refusals began within 4 s. Then 700 to 750 requests/s at p99 of 75 to 108 ms, none lost, and no refusal one second after the load fell. |
| Requests that time out or are given up count too | Model, with clients that leave after 1 s: from no useful work at all to over 90% of capacity. |

The wrong guess was that a busy process is a first-come queue with steady output. Go's scheduler answered in waves, with
whole seconds of nothing, and the detector took each gap for a stall and started again. Twenty real one-core machines
showed the same collapse. The model still has no waves, so a change here needs the real test as well.

## Where it stands

Over 40 seeds of five clusters in the model, no stall, burst, busy neighbour or 95% load caused a refusal, and at twice
the load every run kept 90% of capacity. Three runs of 200 missed the recovery goal, all with half the requests slow: 1, 1 and 4
requests were refused more than 2 s after the load fell. A route that takes 2 s learns 2 s late.

The price of never refusing a burst is the onset. About 4 to 6 s of work is admitted before limiting begins, and those
requests are slow: 5 to 6 s in the real test. If the load falls just then, recovery takes that long. The share of the best rate
was not measured in the real test, since the host's other load moved the capacity between runs (560 to 750).

The onset grows with the overload. In one more real run the host was so busy that capacity fell to about 350, a quarter
of the load. Nothing was lost, but the backlog took 12 s to clear, latency reached 11.5 s, and refusals went on for over 2 s
after the load fell. Acting sooner on a very steep rise has not been tried.
