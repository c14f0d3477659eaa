# Pipelining a key's updates

## The problem

A key had one write in flight in a process. An update that arrived during it waited for its commit, and then for its own.

The host was too busy for timings, so `TestLatencies` runs real store servers and tables over the simulated network. A round
trip is 2.4 ms on average, CPU and disks are free, and a lone update takes 5.2 ms at the median and 6.5 at p99. The traffic is
Larkspur's on 20 machines: 1,835 updates a second, Zipf 0.99, 120 a second on the top key. Each row is 6,000 updates after a
warm-up of 40,000. In the cut, new processes take nine tenths of them from the first on.

| key ranks | steady: p99 ms, and of the wait before sending | updates with 1, 2, 3 or more trips, % | cut: p99 ms | trips, % |
| --- | --- | --- | --- | --- |
| 1 | 10.8, 5.3 | 100, 0, 0 | 12.7 | 78, 21, 1 |
| 2 to 10 | 10.2, 5.0 | 100, 0, 0 | 11.0 | 83, 17, 0 |
| 11 to 1,000 | 7.7, 2.6 | 100, 0, 0 | 9.5 | 56, 44, 0 |
| the rest | 6.5, 0 | 100, 0, 0 | 9.3 | 80, 20, 0 |
| all | 9.7, 4.4 | 100, 0, 0 | 10.3 | 73, 27, 0 |

So in steady state the whole tail was the wait for the write before. Nobody waited out a 25 ms turn.

## What a following write is conditional on

| option | verdict |
| --- | --- |
| The predicted revision | The client cannot know it, since a shard has one counter |
| The ticket of the write before | Exact. But it needs a new field and its negotiation, a ticket means something only at one shard, and the table would need it before `Swap` returns. Not built |
| The value alone | Linearizable, since an edit is a function of the value and each write has its own ticket. But a late copy could win whenever the value came back. And two counters make equal values, so a follower could take the place of the write before it, which had lost. Not built |
| **The value, in a record that this client's session remembers writing** | |

The value makes it safe, whatever is reordered, resent, moved or recovered. The session removes the two faults above, and leaves an
accidental or prepared collision of the 63-bit digest only the client's own recent writes to act on. The digest goes in `If`, like a
guess, so no protocol or format changed. An older server finds no match and answers with a guess, which costs one round trip.

## How many writes

A fixed number in flight would send them in a bunch and then leave a gap. Instead a write starts when the waiting updates exceed a share
of those in flight, which spaces them without a timer.

| depth | top Larkspur key, p99 ms | 3,000 a second: p50, p99 ms | writes a second |
| --- | --- | --- | --- |
| one write | 10.8 | 7.2, 10.2 | 210 |
| 2 | 8.6 | 5.7, 8.0 | 480 |
| **4** | 6.6 | 5.3, 7.2 | 840 |
| 8 | 6.4 | 5.4, 6.9 | 1,320 |

## Turns had to change

The p99 in ms of one key at 3,000 updates a second:

| | 2 writers | 4 | 8 |
| --- | --- | --- | --- |
| no pipelining | 12.7 | 15.1 | 24.3 |
| pipelining, with turns of one write ([patch](patches/pipeline-turns-of-one-write.patch)) | 23.3 | 25.6 | 63.1 |
| only the write on the loser's guess ends a turn, and a contended key has one write out of turn | 11.8 | 18.3 | 90.6 |
| **a turn also covers every write that lost** | 11.9 | 16.0 | 27.1 |

First, a follower that was already on its way used up its client's turn. Then a client with several lost writes needed a round of all
writers for each. Merging them in the client would be simpler, but the loser would have to wait for its followers, which an older
server holds back until the loser returns.

The simulation missed a starvation that `BenchmarkHotKey` showed on loopback, as a p99.9 of 45 ms with two writers. I took it for
the host's noise until I counted 23 losses in a row. A rival's write was submitted behind the loser's and won in the same batch, so each guess was
stale when it left ([patch](patches/pipeline-rival-behind.patch)). Without pipelining the rival was waiting for its commit, and could not keep
that up. Now every write takes the turn. The longest run of losses in seven runs of 90,000 updates was then 4.

## Result

| p50, p99 in ms | before | after | new programs, old server | old programs, new server |
| --- | --- | --- | --- | --- |
| Larkspur's keys | 5.3, 9.7 | 5.2, 6.5 | 5.3, 9.1 | 5.3, 9.6 |
| in a cut | 5.6, 10.3 | 5.6, 9.5 | 5.7, 10.6 | 5.6, 10.3 |
| 5% of updates at another machine | 5.3, 9.9 | 5.3, 8.8 | 5.3, 9.8 | 5.3, 9.8 |
| one key at 30,000 a second | 7.3, 10.7 | 5.4, 6.9 | 6.8, 18.2 | 7.1, 10.1 |
| at 3,000 | 7.2, 10.2 | 5.3, 7.2 | 6.7, 9.4 | 7.2, 10.2 |
| at 3,000, in a cut | 8.4, 12.9 | 7.5, 13.3 | 7.3, 13.2 | 8.3, 12.9 |
| 2 writers | 8.4, 12.7 | 7.4, 11.9 | 7.3, 11.3 | 8.5, 12.9 |
| 4 writers | 9.6, 15.1 | 9.5, 16.0 | 9.7, 21.7 | 9.5, 15.1 |
| 8 writers | 14.3, 24.3 | 15.2, 27.1 | 20.0, 68.1 | 14.5, 24.5 |

Four or more writers are a little worse, since a process forgets that a key is contended whenever it has no update of it. So the store
is never a reason to give a key a second owner. An update costs 0.5 to 0.8 µs and three allocations more.

These figures are from before followers answered callers, when a commit took two round trips.

On loopback, with the host at a load average of 20 to 50, `BenchmarkHotKey` with one writer went from a p50 of 2.8 to 2.2 ms. Its p99 went from
about 6 to about 8, and that of other keys from 4 to 7. The noise is as large, but the hot key does now keep the shard's batches at their paced rate.

The rig has not confirmed the gain. In the one pair of runs that the host allowed (8 machines, load 0.4, two keys), a booking's steady p50 and p99 were 31.0 and
41.4 ms before, and 32.4 and 43.9 after. But the planner chose different layouts, with 2.06 and 2.94 remote calls a booking, so the pair shows nothing either way.

## Not built: a warm start for green

A cut costs 27% of updates one round trip, and no commit. The top ten keys are warm after one update each. What remains is spread over
thousands of keys, so green would need blue's whole cache from every owner, kept current up to the cut. The gain is at most a round trip for a quarter of
the bookings in a few seconds of a rollout.

## Checking

Porcupine checks pipelines over a store in memory with reordering, refusals, lost and late writes, recurring values and older servers. It also
checks them on real servers in the simulation, while each crashes and is cut off and a shard is added. The simulation's machines now book in bursts
through every recovery and restore. The store's own fault tests, on real sockets and both engines, carry a pipelined counter that
porcupine checks too.

On real processes, three of the audit's tests passed with its load put on four keys at 500 requests a second: each fault of a store replica during
releases, shards added while replicas fail, and recoveries. A temporary log line counted 1,288 writes that won as followers.

| break | caught by |
| --- | --- |
| a follower wins over any value | both porcupine checks; in memory at seed 1 |
| an error is released on the value of a write in flight | in memory, seed 6 |
| a read confirms any value | both; in memory at seed 5 |
| a follower wins over another client's equal value | `TestAWriteFollowsOnlyItsOwnClientsValue` |
