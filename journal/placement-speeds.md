# Unequal machines, and balance on a full fleet

## The problem

On 20 real one-core machines at peak, machines of rare shapes were 49, 57 and 72% busy while 14 others were saturated. The planner took all machines
to be equally fast, though they differ by a factor of two, and knew nothing of the store. Its weights were meant to shed load above 1.14 times the mean. But the price rose
by only 8 for each unit of busyness, and a hop pays only above a price of about 2, so in effect they tolerated 1.4.

Simulated figures are from `BenchmarkPackets`: 20 machines with the costs of real packets, the rig's warm-up, and means of 16 seeds.
"Peak" is the busiest machine's CPU in use, which is what limits the load. The simulator first had to learn those costs, machines' speeds, and a report from each machine.

## Speeds

CPU alone cannot show speed, since the manager's weights make the machines of a shape equally busy. So each report now counts the runs that entered the process, idempotency keys
and table operations, and speed is that work over the CPU. A shape that uses more than expected may have slow machines or dear modules, and reports cannot tell which:

- If it were all put down to speed, a module with hidden costs would make each machine that ran it look slow, and they would be swapped for ever. This was not built.
- If modules and speeds were both fitted to the same error, each would feed the other. So modules are blamed against the speeds *expected* when the layout was chosen,
  and the live speed takes up what is left. Blame alone cannot correct an idle shape, since no module costs less than nothing and modules are a sixth of the CPU.
- That failed when one of a shape's two machines fell to a third of its speed: the modules were blamed, and the machine kept them. A machine that changes unlike the rest of its shape
  now has its expectation revised, and is swapped out in about 90 s.
- A shape of 2 machines in 600 swung between speeds of 0.8 and 1.6. Its planned share was under the 2% below which shares were dropped, so it got nothing and looked fast.

On real machines, the first estimate (4 s at 15% load) had the two slowest of 12 at 0.76 and 0.83, and they settled at 0.62 and 0.60. So the first regrouping gets the order
roughly right, and the second look, taken in about half of the runs, corrects it.

The search still sees equal machines. Machines are fitted to its shapes afterwards, by swaps. A search that knew the speeds might take 3% more off the peak; it was not built.

## Weights and the score

| Larkspur at 1.1 times peak | equal machines: calls + hops | peak, % | a factor of two apart: calls + hops | peak, % |
| --- | --- | --- | --- | --- |
| before | 2.00 | 87.8 | 2.00 | 90.1 |
| speeds, new prices, and weights with an exponential price | 2.05 | 80.8 | 2.03 | 77.6 |
| and layouts judged by their balanced routing | 2.03 | 79.2 | 2.07 | 77.8 |
| the price of an M/M/1 queue, balancing calls charged in full (**kept**) | 2.01 | 80.4 | 2.01 | 77.1 |

The exponential price looks best there, and lost on real machines (second pair below): it bought the last few points of balance with 0.6 more calls a booking, and each
call waits in two queues. On a generated program with a limited module it spent 2.4 calls a request to take the peak from 75.6 to 75.0%. Charging balancing calls at half price let the search
do the same by layout. Both are the old trap, that waste raises the mean and flatters a ratio, so no more than four fifths of the busiest shape's excess is now charged.
The exponential price is [kept as a patch](patches/placement-exponential-price.patch).

On 16 generated programs the peak went from 57.3 to 56.9% on equal machines, and from 59.4 to 51.5% on unequal ones, with 2 and 4% fewer calls and hops, and about a tenth more module starts.

Judging by balanced routing is slow, so the search anneals on the old estimate and ends with one short run on the true score. Ranking its candidates by the true score was worse on 600 machines (1.78
calls against 1.60): the peak of a tiny shape, which a recount would cure, outweighed calls. The true score costs small programs their exact optimum in 9 of 60 instances, by at most 1.2%.

Weights first changed in three periods out of four under noisy reports, and real machines' CPU wobbled more than before (0.07 against 0.055, over 2 s). They now start from the routing in force
and keep it unless a change would be felt: one period in 20, and a wobble of 0.06.

## Real machines

Old and new planners in turn on the same hosts, both with weights within a shape. Latencies are over the whole run, warm-up included. The store's leader had only two cores and was itself near its limit,
so bookings are noisy, and quotes, which seldom use it, show the machines better.

| machines, load | planner | mean / busiest CPU, % | booking p50 / p99 | quote p99 |
| --- | --- | --- | --- | --- |
| 12, 0.9 | old | 72 / 89 | 59 / 353 | 121 |
| | exponential | 72 / 83 | 51 / 153 | 108 |
| 12, 0.85 | old | 68 / 81 | 42 / 111 | 66 |
| | exponential | 71 / 75 | 51 / 195 | 97 |
| 20, 0.45, methods' CPU times 6 | old | 74 / 94 | 63 / 239 | 236 |
| | exponential | 73 / 76 | 48 / 189 | 105 |
| 12, 0.85 | old | 68 / 85, and 69 / 82 | 50 / 196, and 35 / 97 | 118, and 79 |
| | queue price | 68 / 76, and 69 / 79 | 40 / 143, and 35 / 179 | 63, and 69 |
| 12, 0.85 | old | 72 / 88, and 63 / 75 | 54 / 202, and 34 / 105 | 114, and 57 |
| | as kept | 66 / 73, and 67 / 74 | 37 / 122, and 37 / 94 | 46, and 70 |

In the last old run the search happened on a layout with 2 calls a booking, which no other run found or chose.
Balance is better in every pair, but the tail less surely so. These hosts stall a machine that is over about 70% busy, so at a mean near 70% an even fleet still has them all on that edge.

One more run had full memory and a rollout (20 machines at 0.4, methods' CPU times 6). No request failed, the machines were 49 to 70% busy, and booking p99 was 126 ms before and 161 through it.
Its first layout was chosen with a call at 1,775 µs. Other runs had 500 to 970 at that load, and 330 to 420 when busy. That undervalues the modules' own work, and is not corrected.

## Bursts

Bursts that overloaded a generated program every 30 s used to get a new layout by accident, probably because their overload skewed the modules' costs. After these changes they did not, and p99 stayed at 1,010 ms.
A burst is now planned for once it has failed requests three times, which gives 4 ms. An overload for 10 s in every 20 still takes some minutes to cure.

## Hops

I expected the search to be the weak part, and it was not. On 20 machines and every seed, Larkspur makes about 1.5 calls and 0.5 hops, and only the split between the two varies. A quote needs 1,940 MiB of modules and a
machine holds 1,600, so two large shapes are forced. A booking makes 3 calls in one of them and 4 in the other, so staying there saves nothing over a hop. Bookings still hop 60% of the time.
A dearer charge for each shape took them from 7.6 to 6.9.

Only a load balancer can remove the hops. With HAProxy checking each route's health they fell to 0, and packets from 12.8 to 11.0 a request, but booking p50 went from 33 to 36 ms in that one pair of runs, and the machines ranged from
26 to 58% busy against 40 to 62.

So the check now carries a weight: the route's runs on one machine of that shape, as a part of the most on any. We had thought that HAProxy's agent check needed a port of its own.
It reads one line and skips unknown words, so an HTTP status line with the weight as its reason phrase does. These figures are simulated, for 20 equal machines, as means of 6 seeds:

| the load balancer | hops | remote calls | CPU for a request, µs | peak, % |
| --- | --- | --- | --- | --- |
| picks any gateway | 0.46 | 1.61 | 1,682 | 74.8 |
| picks any that keeps the route | 0.01 | 1.64 | 1,556 | 80.6 |
| follows the weights | 0.00 | 1.54 | 1,517 | 75.5 |

The weights have not been run on real machines.

## The exact rules

These are as of ff403fc.

A machine's *speed* is the work that it counted (requests, runs, and its end of each message) for each second of CPU, against the fleet's mean. It is measured
from the first few seconds of traffic, and a shape can do as much as its machines' speeds add up to.

When the modules are regrouped, each shape gets machines as fast as its work needs. Shapes with a keyed module, or with one at its replica limit, count as 15% busier,
since their calls cannot go elsewhere. Machines are swapped only within a zone.

Every 2 s, routing weights price each shape's CPU by the queue that it would have. An idle fleet spends remote calls only on a shape above about 1.3 times the mean. At 70% busy, shapes
may lie about 15 points of CPU apart, and at 85% about 7. Weights stay as they are unless a change would move some shape's CPU by 5%, or the busiest's by half that.
Speeds take up whatever a shape's measured CPU differs from the plan, so the weights correct the model's errors too.

- Speeds are not measured during a move or a rollout, while requests fail, or while they take under 5% of the fleet's CPU. A machine under half as fast as the mean stays
  the busiest, since its gateway gets as many requests as any other.
- A call costs a nearly idle machine two to four times what it costs a busy one, so a layout chosen at low load gives too little weight to the modules' own CPU. Weights make up for it.
- Callers spread a hot key over up to 8 owners, and use four times as many, but at most 16, in place of owners that lag. The planner takes their shape to be busier by as much as its machines are more uneven than others, up to 1.5 times.
