# The fewest calls for a booking, and a search that finds them

This continues [placement-luck](placement-luck.md).

**Problem.** On 24 real machines in three zones, a booking made 3.0 to 4.2 remote calls and 0.8 hops, differing from run to run. On six machines that each held the whole program,
`booking` ran on three and `inventory` on the other three.

## The least number

A booking calls its eight callees one after another, so each that is not wholly in its process costs at least one call. That makes the problem small enough to solve by hand. In MiB, of a machine's 1,600:

| the handler with auth, accounts and notify | routing | pricing | compliance | inventory | billing, with the ledger |
| --- | --- | --- | --- | --- | --- |
| 210 | 960 | 890 | 280 | 270 | 150 |

Routing and pricing never fit together, and either of them with both compliance and inventory takes at least 1,650. So **two calls are the least on a machine that runs the ledger, and three on any other.**
Putting inventory beside the handler only displaces compliance, so a proxy that follows keys cannot save a booking a call on these machines.

The ledger may run on a tenth of the fleet. Where everything fits, its call is therefore the one that remains: 0.66 calls a booking on six machines, 0.93 on twelve and 1.1 on 24. That includes the tenth of bookings whose key is too busy for one owner.

## The objective

| change | why |
| --- | --- |
| A `Critical` route's time counts four times | A fourth call had cost about as much as the hop that came with avoiding it |
| The hop of a request with an idempotency key counts a quarter in time | Its claim and its answer go through the store meanwhile. A gateway on one owner now also sends such a route's request to the key's own owner, as the model always assumed |
| Some requests miss their key's owner: 4% times the logarithm of the owners | Routers spread busy keys. The model had taken a layout with 3.1 to 3.3 calls for one with 3.0 |
| With a critical route, 0.8 of the busiest kind's excess counts, not 0.5 | See the wrong guess below |
| The variance of the kinds' load counts | With three zones the search kept one machine of 24 at a third of the mean, since that relieved no busiest kind |
| Machines beyond a zone's share of a kind cost by the square of their part, before balancing | The linear charge was a fifth of the score, and balancing ran into it blindly: one layout had an estimate of 3.4 and a score of 4.3 |

**A weight of eight was a wrong guess.** On the rig at peak it sent bookings to five owners of inventory, two of them the ledger's. They made 2.9 calls, but the busiest machine was 88% busy against 83, the p99 was 52 ms against 46,
and the cut came after 30 s against 23. That is one run each. On a full fleet, the busiest machine's queue outweighs a call.

Two charges for a route that is crowded on few machines were tried and dropped. One for a surge of a critical route ignored that routing adapts, and cost quotes 0.2 to 0.35 calls. One for every request that must enter at its key's owner made the search avoid that, and gave tracking a call.

## The search

**Eight times the effort left the spread on Larkspur as it was.** Annealing goes by an estimate from the cheapest routing, and the best layouts are often those that only routing evens out. One had an estimate of 14.2 and a score of 6.0.
So the first search is now a small genetic one. Each of 24 rounds anneals, polishes with balancing, and is ranked by its true score. Half of the later rounds begin at a cross of two members.

Scores on fixed instances, as the least, mean and most of four to eight searches of about 3 s. Both rows have the same objective.

| | 8 machines | 20 | 24 in three zones | 600 | 70 modules on 12 | 150 modules on 300 |
| --- | --- | --- | --- | --- | --- | --- |
| ten runs from the best so far | 4.29, 4.55, 5.04 | 4.25, 4.35, 4.45 | 5.71, 5.89, 6.05 | 4.76, 4.83, 4.92 | 20.9, 23.3, 24.4 | 9.21, 9.64, 10.4 |
| **genetic** | 4.11, 4.14, 4.18 | 4.25, 4.29, 4.31 | 5.71, 5.86, 6.01 | 4.82, 4.84, 4.87 | 20.8, 22.6, 24.7 | 9.51, 9.75, 9.88 |

That row was the best of three settings on the same seeds, and later runs on eight machines had an outlier at 5.35. **The search does not reach the best layout every time.** Large programs are short of effort: eight times as much gave 18.1 and 8.8 for the last two.

Evicting modules that get few calls for their memory gained about 4% on eight machines, and nothing elsewhere. Letting kinds overflow their memory at a price that adapts ([patch](patches/placement-overflow.patch)) gained nothing.

## Results

`BenchmarkLuck`, in the simulator, eight runs each with the least, mean and most:

| | a booking's calls | its hops | a quote's calls and hops | the busiest machine's CPU, % |
| --- | --- | --- | --- | --- |
| 20 machines, before | 3, 3, 3 | 0.40, 0.57, 0.65 | 1.68, 1.76, 1.85 | 72, 74, 80 |
| after | 3, 3, 3 | 0.60, 0.61, 0.65 | 1.74, 1.75, 1.79 | 69, 70, 72 |
| 24 in three zones, before | 3, 3.18, 4 | 0.54, 0.78, 0.96 | 1.74, 1.90, 2.25 | 74, 79, 83 |
| after | 3, 3, 3 | 0.54, 0.61, 0.71 | 1.73, 1.79, 1.87 | 71, 73, 75 |

On the rig, with 20 machines and no zones, **three pairs of runs showed no gain.** Their host withheld up to a fifth of the CPU, and one run of each build collapsed. The others had a median second's p99 of 133 and 47 ms before, and 54 and 45 after.
A booking made 2.98 calls before and 3.05 after, counted from the first request.

On 24 real machines in three zones, two runs gave a booking 2.94 and 2.99 calls. But a quote made 1.62 calls and 0.68 hops in the first, against 1.55 and 0.36 under v0.8.0, since its one search had ended in a poor valley.
A layout for saved traffic now gets the best of four searches even on a manager with one core, which delays that deploy by up to 10 s.

## After a zone's loss

`BenchmarkSurvivors` loses a zone in a rollout, at a load that leaves the survivors about 72% busy. On 60 machines the busiest is at 72 to 80%. **On 21 and 24, one run in six stays at 88 to 92%,** which is the long p99 that the rig shows.
There the ledger's two replicas make some other kind indivisible by three, and seven machines may become four.

Letting survivors regroup from 85% in place of 96% ([patch](patches/survivors-move-sooner.patch)) relieved two such runs of four. One of those moves failed 0.1 s of traffic, where staying failed none, so it was not kept.
In the others no small change gained over 3%. Ranking the search's results by their balance without each zone ([patch](patches/placement-outage-cost.patch)) gained nothing that 36 runs could show: the busiest survivor's mean was 80%,
79% and 81% with weights of 0, 0.5 and 1.5. The annealing itself would have to see that cost, which would make it several times as dear.

## What the new layouts exposed

One test wanted every owner of inventory to run the booking's handler, on 20 machines. It failed, since the search now prefers 3.0 calls and 0.6 hops to 3.1 and 0.95. Its successor bounds those figures, and a second keeps the old demand where everything fits.

Seeded tests met other layouts, and five rules turned out to have held by luck.

- **A lost zone's survivors stayed overloaded.** Any move that would overload some machine on the way was refused unless many requests failed, and a machine that is already full is overloaded by every move. It is now made if the relief repays it within 40 s.
  Survivors also search for a small change, and a slow machine's speed is measured while up to a tenth of the requests fail.
- After deaths in every zone, an exchange between zones was begun and paused at once, which held up the ledger's second replica for ten minutes.
- A version that was placed while a zone was away counted `MaxShare` without that zone.
- The number of machines needed rose for a moment after machines joined.
- Routes changed whenever an idle kind's load could shift by 5%.
