# Trying a release on copies of requests

**Problem.** A cut gives a release all the traffic at once. In a model's trial as a user, a build that underpriced one kind of box was called
"no worse", and gave 1,311 wrong quotes and 133 wrong bookings in 11 s. The judge cannot see a wrong answer with the status 200, and whatever it
does see, a customer has seen first. [The manual](../docs/trying-releases.md) describes the result. All figures here are from three cores of a
shared, busy host.

## The data as it was

A booking's copy must not find the booking already made, and no real request may wait for a copy.

| Option | Verdict |
| --- | --- |
| Run the copies first, while the real request waits | Simple, but the wait is in the p99 |
| Run them afterwards on the present data | A booking with the client's own ID gets 409 from both versions, so nothing is tried |
| Have the shards keep old values, and read as of an instant | Exact, but it costs every write during a rollout, and needs doing again for PostgreSQL and for slots that move |
| Have the real request record all that it read | Its copies would put prices and rights that are 10 s old into the caches of a serving process |
| **Have it record only what its writes replaced, and read the rest now** | Chosen |

What made this small was seeing that the record need not be exact. False alarms come only from copies that see *different* data, and all three
share one snapshot, which reads each key once. A gap in the record makes all three take another path, which costs coverage and nothing else. So the
hooks in package table are five lines, and know nothing of riders, combined writes or aborts. A counter is undone by its net amount.

## Where a copy's store lives

| Option | Verdict |
| --- | --- |
| In the handler's process | The two versions' processes would each need the snapshot, and a way to send their writes back. The process also holds a real client |
| Carried in each call and reply | Parallel calls would need their rows and locks merged |
| **In the node, reached over each call's stream** | Chosen. The node is the one party that both versions share, and it has the writes when the copy ends |

The store is `memory.Store`, so a transaction has its real meaning. Each operation costs a round trip to the node, in all three copies alike.

## Harmless by construction

The first plan was a mark in the context, tested wherever an effect can happen. That is seven places today, and the next feature would add an eighth.
Instead each part of a copy runs in a *twin*: a new `Agent` that is given the open modules, the router and a scratch store. It has no real store to
misuse, binds no method of an undeclared module, and has its own state of the version, so it proves no cut. What is added to `Agent` later is absent from a
twin. That was tested within the hour: deferred writes and copied tables both landed meanwhile. The first needed nothing, and the second one line.

A call pays nothing for this. The twin has its own call graph, in which a site for an undeclared method is never made. The first version put a pointer in
each request, which moved its allocation into the next size class; a budget test caught that, and the pointer now lies in the metadata of sampled requests.

One way round the twin remains: a module can keep a context of the real agent, from `open` or `Background`. The first guard against that ran out 5 s after the copy.
[Two rules](kept-contexts.md) have replaced it.

## The verdict

Old, new, old is Diffy's arrangement. If the versions are alike, the odd copy of a round is the new one a third of the time, whatever the noise is. That
holds only if the comparison treats the three places alike. The first draft called a key stable if both old copies wrote it, which made a key chosen by a coin count
against the new version alone. It is now stable if any two wrote it, and a test checks the symmetry.

The study took 1,000 samples in a fixed 30 s, and wanted 10 that differ. Two changes shorten that:

- **A sample that differs is run again** on the same snapshot. A bug repeats and noise does not, so 3 samples give the 10 rounds. The same repeat tells a cold cache from a slow build.
- **The test is sequential.** 300 samples with no difference pass, which misses a fault in 2% of the requests 0.23% of the time. Any difference raises the goal to 3,000.

Samples are taken while the version starts, so a rare route has 10 s of them at hand.

Wrong guesses:

- Dropping the version at the first decisive field ended after 3 samples, and named one field of several. The watch now goes on for 3 s to list the rest.
- A sample was tallied when all its rounds had ended. Four rounds of a 2 s request take 24 s, so a wrong price in Larkspur's charters passed. Each round is now tallied as it ends, and slow routes start first.
- A model that had not written this found three faults. `Recent` read the node's live copy while `Get` read the snapshot, so a build that only changed one for the other was dropped. A crash on one
  route was reported as a changed status on all, with advice to expect it. And a goroutine that retried a write with the context of `open` got through once its mark had run out. That error is now no
  refusal, and is logged, but a loop that retries on every error still gets through. A mark without end would break any shared pool in which a copy happens to start a worker.
- A handler's `103 Early Hints` went down the stream that carries the copy's store. A copy's exchange now has no stream.

## Figures

Larkspur had every module declared, and a fiftieth of its CPU and payloads, so that three cores could carry 4,000 requests a second. 8,000 did not fit.

Each bad build was a trial's `bad_release` with `"percent": 2` on one route, run with `--contained`: failures, wrong answers and wrong writes in turn.

| What | Result |
| --- | --- |
| Bad builds of that Larkspur at 4,000 requests a second, seed 12 | 10 of 10 dropped before the cut, 11 to 26 s after the command |
| Bad builds of the program in faults-releases.json, at 2,500 a second, seed 21 | 10 of 10 dropped, 14 to 32 s after the command, some of which was spent behind the deploy before |
| An earlier run of Larkspur, seed 11, with the cores overloaded by a compiler, and before rounds were tallied one by one | 10 of 12. One miss was the wrong price in charters. The other began as the traffic ended |
| Good builds of e2e/tariff, three quarters with a cache that is cold for 5 to 100 ms a key, on four clusters that shared the cores | 0 of 100 dropped. The longest deploy took 21.5 s |
| rollouts.json with `--audit --strict --contained`, through convertible and breaking schemas | 4 of 4 good builds passed, and no promise was broken |
| The wait for copies, at 2,000 to 4,000 requests a second | 14 s, which is its limit: the pace gives six routes only 80 to 210 samples each at 2,000 a second |
| The same at 8,000 and 250,000 a second, in the tests' simulation of quick requests | Under 7 s, and under 4 s. A route of 2 s needs 6 s at any rate |

Builds that are twice as slow, use 30% more CPU or leak are left to the judge. A fault in 0.2% of a route's requests is in 300 samples less than half of the time.

`go test ./internal/agent/mirror -bench Order -cpu 1` runs an atomic order that does no work of its own, with its gateway and store in the process:

| | CPU, three runs |
| --- | --- |
| A request | 323, 354, 395 µs |
| A request that is sampled | 331, 344, 359 µs |
| Its three copies, and their comparison | 2,235, 2,407, 2,524 µs |

So a copy costs its request's own work and about 0.45 ms more. At 250,000 requests a second the fleet starts 600 samples a second. Even at 2.4 ms a request, which
is all that Larkspur's 600 cores have, that is 600 × 3 × 2.85 ms, or 5.1 cores: 0.9% for about 3 s.

**What stands in the way of an unchanged p99.** On a small cluster, 1,800 samples within 14 s are an eighth more requests. At 2,000 requests a second on three cores, in
four rollouts, the p99 of a quote was 6.6, 7.1, 7.0 and 6.8 ms in the 10 s before the deploy, and 6.0, 13.0, 14.2 and 9.3 ms in the last 10 s of copies. The
profile is flat: the scratch store is 27%, and the comparison 11%. Leaving out the third copy when the first two agree would save a third, but would hide half of the noise, and
so need 17 rounds in place of 10. Running the old version's copies in the idle class is not possible, since they share a process with real requests.

## A pace that follows the idle CPU

On a Larkspur with cheap modules, a sample took as much of the machines' CPU as ten requests or more, and not three. Samples are shared evenly among the routes, so most are of the heavy ones, and each wakes idle processes.
The samples that a watch needs are fixed, so the only large lever is time, of which the goal allows 30 s. The fleet now spends about 8% of its idle CPU on them, or more if they would not otherwise end within 24 s.
It goes back to the old pace once a copy differs, so a bad build is dropped as soon as before. A fleet of 250,000 requests a second is not slowed.

Larkspur ran at 4,000 requests a second on four cores, with a tenth of its CPU and four rollouts for each pace. The two runs were made once each, one after the other, and the host was shared.

| Pace | The copies took | Machines' CPU, before and during | A quote's p99 | A booking's p99 |
| --- | --- | --- | --- | --- |
| One sample for 25 requests | 12 s | 33%, 52% | 8.6, 14.6 ms | 50, 68 ms |
| By the idle CPU | 24 s | 35%, 47% | 7.8, 9.3 ms | 28, 26 ms |

A booking's p99 varied fourfold between the windows before a deploy, so only the quote's says much. The price is a later cut on a small and busy cluster.

Two more savings were weighed, and not built. Comparing the new copy first with the real answer would leave one copy for a request that only reads, but those are under a third of the cost. Leaving out the third copy when two agree saves a third
only on routes with no random ID or time, and hides half of the noise.

## Not done

- `placewell why` shows no differing sample. Keeping bodies for an operator is the one way in which they could leave a node, so only names and request IDs do.
- A member that is left out when it is zero, and that only the new version then gives, counts as added, and is only listed.
- A body that is not JSON is one field. So a random ID in it hides every other difference, and a new field of a protobuf is a difference.
