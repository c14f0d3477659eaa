# A check of the commit's path and of moves of a lead

A model that wrote none of them checked a67e2bcf, 7883e508, f405298d, 2cbbbc19 and 0a9cb415, at 45b99761. It had two cores of a host that CI was also using.
It found no lost, repeated or half-applied write, and no outcome that changed. It found two regressions from v0.9.0, both of which refuse work that used to be served.

## What it found

- **Large sheddable answers have critical requests refused** (large-answers-refuse-critical-route, OVL-2). While 300 clients asked for keyed answers of 400 kB, 31% and 37% of tiny critical requests were refused, against none on v0.9.0.
  `Reserve` refuses for crowding before it looks at the priority. In a copy that spared critical work, none was refused, and the slowest took 468 ms. The parent of 0a9cb415 refused 13%.
- **A burst of large writes fails after 10 s, whatever time its request has** (burst-of-large-puts-is-refused). Of 200 `Put`s of 900 kB over a link of 80 Mbit/s, about 80 were refused, on a route that allowed 100 s.
  v0.9.0 and the parent of 0a9cb415 stored all in about 20 s. The wait for room gives up although the line is moving.
- docs/overload.md still says that a paced request is refused without `Placewell-Saturated`.

## What held

Five runs recorded about 103,000 requests, keyed and atomic ones among them, on two or three shards. Servers were stalled in slices of 10 to 250 ms, starved two at a time, stalled in turn, paused, cut off, stopped and killed.
Followers were also kept from reaching the gateways, so that their receipts were lost.

| Cluster | Requests | Rules broken |
| --- | --- | --- |
| New, with deploys and slot moves | 19,167 | None |
| New, with mostly blind writes and constant slot moves | 24,215 | 19 refusals outside a fault |
| New, with patient clients | 26,461 | None |
| New build and nodes, and six of nine store servers on v0.9.0 | 17,319 | One record expired late, after over 8.5 s |
| Build, nodes and six store servers on v0.9.0 | 16,315 | One record expired late, after over 9.8 s |

The refusals were on routes of 30 and 250 ms. All but one fell in 0.6 s in which the managers took a zone for lossy and moved all three leads, 10 s after the last fault. The host's load was over 100, so this is only a lead.
The checker's 8 s for an expiry is stricter than the manual, and both late records followed stalls.

A follower took the lead from a starved leader of v0.9.0 too. The case slow-shard-aborts-what-it-should-refuse passed at 600 bookings a second, with 38 of 5,928 aborted.
But a follower asked for the lead in only 3 of 12 spells of starvation, which lasted 4 or 8 s. The shared cores may explain that, so the documented "about 3 s" is neither confirmed nor refuted.

## The replaced tests

- `TestAShardThatStallsGetsNoMoreCalls` is stricter on repairs, and always has the hard case. **Its limit on time is looser when the servers run in turn:** up to 17 stalls, where it was 8.
  The reasoning for that is sound, since two writes and the documented pacing exceed the old limit. The other case keeps 8, and the ban on repairs catches the bug that the time used to show. The model accepts it.
- `TestAShardThatStallsHasNoCommitRepaired` is stricter, since it always runs and must pass. It now cuts the followers off and stalls nobody, but the test above covers stalls. Both passed, and with the fetched receipt ignored, this one failed with 124 repairs.
- The three expected failures that 0a9cb415 made plain tests keep their workloads, and their limits are the same or lower. The model read them and did not run them. The other two in that list belong to other commits, and were not checked.

## What was not tried

It did not try PostgreSQL, disk faults, a shard with 49,152 waiting writes, or the compaction of deleted rows. It did not time the quick move of f405298d, which needs calm hosts, nor count how often a receipt was fetched.
One lead from reading is left: at a high rate, the backlog of an election might count as crowding and refuse new keys, against OVL-5.
