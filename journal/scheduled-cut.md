# The scheduled cut, against a barrier

**Problem.** No request may reach blue after any has reached green, across every gateway, and in a fleet of 600 some
gateway is always unreachable. The goal was that no other gateway holds a request for over 20 ms.

**Options.** Both were built on the same lease messages.

- *Scheduled cut* (kept). The leader picks an instant that every outstanding right ends before, and each gateway closes
  in on it from both sides. Nobody is waited for.
- *Barrier* ([patches/barrier.patch](patches/barrier.patch), on commit `41d5b27`). Log the cut, revoke blue everywhere, and
  open green when every gateway has acknowledged or its right has run out. To be fair to it, gateways are first told to
  poll every 2 to 6 ms, which stands in for a push, so one delayed packet does not stall the fleet.

The longest hold at any reachable gateway:

| | scheduled | barrier |
| --- | --- | --- |
| simulated, 600 gateways, all reachable (range of 10 cuts) | 5.1 to 7.5 ms | 27.6 to 35.4 ms |
| simulated, 6 of them cut off | 5.3 to 7.6 ms | 6.2 to 8.7 s |
| real processes, 12 machines, all reachable | 4.2 ms | 31 ms |
| real processes, 1 of the 12 cut off | 1.5 ms | 6,954 ms |
| the same rollout: requests not done, of 114,162 | 234 | 524 |
| real processes: from the command to the cut | 12.5 and 11.6 s | 5.0 and 4.7 s |

The simulation (`TestHolds`) has clocks up to 10% off, 0.25 to 0.75 ms each way, and 1% of messages delayed by up to
200 ms. Its messages are independent, so it lacks TCP's head-of-line blocking, which flatters both. The real runs are one
trial each of the program in `workloads/rollouts.json` at 1,200 requests/s, with a rollout at 2 s, then a partition and
a rollout at 30 s, on a host with a load average near 80. One machine of 12 is 8%, not 1%. A real hold is seen only if
a request arrives during it, so at 100 requests/s a gateway the millisecond figures are lower bounds. Clients still reach
the machine that is cut off; in a shorter repeat of the partition alone, 108 of the 126 attempts that ended failed or
unknown had entered at its own gateway.

A later change to the simulation drew other random numbers; the scheduled cut then gave 5.0 to 11.2 ms and 5.2 to 7.8 ms.

The barrier patch is good enough to measure and no more: under the fault simulation it misses the progress check (seed 32).

**What it costs.** Every deploy waits 1.22 leases, where the barrier waits for one renewal. A hybrid was considered and
not built: aim for an early instant, and keep it only if every gateway acknowledges the shorter right in time. It would
make rights revocable, and the proof now rests on a holder being able to use the union of all its grants, in any order.

**Details that came out of building it.**

- Blue's right is computed from when the request *arrived*, and green's from when the reply leaves. The quorum round
  lies between the two, so it adds nothing to a hold. Computing both at the reply would add the whole round.
- Asking at half the time left never ends by itself, so the leader names a least gap, 10 µs for each holder. At 600
  machines that is 6 ms, which is about the hold that is left.
- The drain need not wait out an unreachable gateway's *lease*, since its right to blue ended at the cut. It waits for
  the cut plus the longest request deadline.
- A lease for the whole node is not enough to say that blue is gone: an expired node that returns is leased again before
  it gets new orders, and blue's processes would wake. So a grant names the oldest version that it covers.
- A new leader cannot tell who may still have a blue request in flight. Assuming an unknown holder would stall every drain
  in the first 49 s of a term (1.22 times a 10 s lease and a 30 s deadline). So holders are logged before their first
  grant. With that, rollouts whose leader was killed, paused or cut off just after the cut ended 2.1 to 2.8 s after it,
  as they do with no fault (`workloads/faults-leader.json`, 6 machines, none of 61,475 requests failed).

## A leader that is slow at packets

On 600 real machines the longest hold was 44 ms, not the simulation's 7. The simulated leader had answered in no time, and a real one
spends tens of microseconds on each packet. We guessed that the halving requests swamp it, and that holders should back off. With a cost for
each packet in the simulation (`TestHoldsWithASlowLeader`), the median of six cuts, in ms:

| time between a holder's requests | no cost, 1% delayed | 10 µs a packet | 25 µs | 50 µs |
| --- | --- | --- | --- | --- |
| at least 6 ms (kept) | 8 | 14 | 31 | 58 |
| at least 15 ms | 14 | 9 | 31 | 57 |
| at least 30 ms | 27 | 14 | 21 | 55 |
| 2 round trips | 7 | 11 | 30 | 56 |
| 4 round trips ([patch](patches/lease-backoff.patch)) | 21 | 10 | 26 | 54 |

The guess was wrong. The hold is about the time that the leader needs to answer each gateway once, whatever the schedule: a bound loosens by
0.4 of its age, so all 600 need an answer in the last 40 ms. Backing off gains a fifth at best, and costs more than that when a message
is late. So 20 ms at 600 machines needs a leader that moves a packet in under 15 µs. Letting the four followers pass bounds on would divide the
work by five for one more round trip; that was not built, since the hold touches about 0.1% of a rollout's requests.

## Bursts before the cut

With 100 machines on 12 shared cores, the hold was over 20 ms in 4 cuts of 8. We had put that down to scheduling, and expected to find held requests that woke late.
So each node logged its grants and holds around the cut ([patch](patches/lease-asking.patch)). One host has one clock, which splits a grant's delay into its parts.
A gateway's *closed time* is how long it had a right to neither version. It bounds a hold, and is known even if no request arrives.

Larkspur on 100 machines and **4** cores, at 500 requests/s: the median hold was 22 ms, and the median request woke only 1 ms late. So the hold was the protocol's bound.
The bound was loose because grants were slow: in the last 80 ms their medians were 4 ms on the way to the leader, 8 ms in it and 5 ms on the way back. There were three causes.

- Every gateway halves the time to the same instant, so all 100 asked at once, about ten times over.
- Each grant moved the node's lease, and so sent new orders to each of its processes. The simulation has no such cost.
- A gateway asked again 2 ms after a request that was still in the queue.

The longest closed time of 100 idle machines on 4 cores, in ms, for each of four cuts in a run. The variants ran in turn. Beside it, the simulation's 600 gateways, over 10 cuts:

| variant | real processes | simulated, 1% delayed | simulated, 40 µs a packet |
| --- | --- | --- | --- |
| as it was | 53, 47, 34, 37; 51, 36, 40, 38 | 5 to 11 | 45 to 51 |
| ask at a random ¼ to ¾ of the time left | 32, 24, 25, 37 | | |
| the lease moves in steps | 24, 17, 17, 25 | | |
| steps, and ¼ to ¾ | 16, 12, 15, 18 | 5 to 7 | 55 to 59 |
| steps, and 10 ms for a reply | 23, 12, 18, 13; 11, 15, 15, 16 | 6 to 11 | 45 to 51 |
| steps, ¼ to ¾, and 10 ms | 10, 14, 8, 9; 15, 19, 12, 13 | 8 to 14 | 55 to 58 |
| steps, ½ to ¾, and 10 ms | 10, 9, 13, 10 | 8 to 19; to 27 with other draws | 43 to 46 |
| **steps, ½ to ¾, and 6 ms** (kept) | 16, 11, 12, 8 | 5 to 10 | 42 to 45 |

Asking as early as a quarter makes more requests, which a saturated leader pays for. A wait of 10 ms costs too much when a message is late.
The step was 400 ms in these runs, a tenth of their short lease. It is now a twentieth, 500 ms by default.

Under the load above, the closed time at a run's first cut went from a median of 32 ms and a longest of 48 to 13 and 21, and the longest hold from 41 to 12 ms. That is one run each.
On 4 cores the second cut came after the load had ended, so the benchmark failed its own check both times. There the longest went from 44 to 9 ms.

Safety rests on no schedule, and a lease that moves in steps is only ever shorter. A renewal gains a quarter of the length, so it always counts. Just after a cut,
a lease may have up to 500 ms less left than it had before this change.

With it, at `b9d8910`, seeds 1 to 1,000,000 of the [simulation](rollout-simulation.md) passed, in ten parts and with its quiet gateways: 6,644,812 cuts and 7,927,929 leaders. Every mutant is still caught.

## Not waiting out the lease

**Problem.** Every deploy waited 1.22 leases, 12 s, for rights that live gateways could have given up in a round trip. The goal for a change of settings was 2 s.

**Options.** Only the last was built, since the others fail on paper.

- *Short rights all the time.* Rights of 1 s need four renewals a second from each of 600 busy machines, and every election would hold requests.
- *Short rights while green starts.* The same costs for the minute that a large green takes, and no gain for a small one: the long rights are already out when the command comes.
- *A recall* (kept). This is the hybrid that was put aside above. The leader caps rights at an instant 450 ms ahead, and tells nodes to ask at once. A holder replaces
  its right with the capped one, ignores the replies to all that it had asked before, and names the recall in its next request. Only then does the leader lower its record.
  It costs each node one message and two renewals. The proof changes in one place: a holder uses the union of its grants *since the last recall that it followed*.

If a holder has not confirmed when the cut is due to be logged, the cap goes back to the end of its right, 300 ms before anyone needs that. It then counts as silent, so the
fleet is not polled for 12 s. Once it asks again there is another recall, with twice the time to confirm.

Simulated, 600 gateways, from the command to the first admission (`TestOnlyASilentGatewayDelaysACut`, one seed each):

| healthy | one long dead | a new leader | one paused for 2 s | one just dead | one node of v0.4.0 |
| --- | --- | --- | --- | --- | --- |
| 0.69 s | 0.69 s | 0.69 s | 3.9 s | 8.7 s | 11.1 s |

The simulated holds did not change: 5.9 ms, and 44 ms with a leader that takes 40 µs a packet. One mutant, a recall that outlives its cap, survived 20,000 seeds and was removed:
the same grant raises the record again, so it changes nothing.

**What was lost.** The 12 s had hidden work: touching green's room for garbage, and opening its last connections. Both now come before readiness or right after it. A build that
crashes some seconds after it starts used to be dropped in that wait, and is now cut to.

## The exact rules

These are as of ff403fc.

With each lease, a gateway gets the right to admit to blue *for* some time and, once the cut is logged, to green *after*
some time. It asks more and more often as the cut nears, so the two bounds close in on the instant, and holds the
requests that arrive between them.

Rights that were granted earlier would outlast the instant, so the leader recalls them: it tells every node to renew at once, and each
confirms that it has given up its longer right. The instant is 450 ms ahead, and 0.5 ms more for each machine. If a gateway does not
confirm in time, the others get their rights back before they need them, and the cut waits until that gateway answers or its right runs out.
That is at most 12 s after it last renewed: 10 s on a slow clock, measured on a fast one. A machine that has been dead for longer delays nothing.

Green starts its background work and jobs, and may write shared data, only after the instant. Each node tells its processes when its own
right to green begins, and by then every right to blue has ended. Requests that blue admitted earlier may still be running.

A new leader sends no orders until every machine has reconnected, or 3 s after the first did and 1 s after the last.
Until then nodes keep the orders that they have. It does the same if most machines vanish at once.

## Followers count down

**Problem.** On 600 real machines the hold reached 86 ms. The hold is about the time in which one leader can answer every gateway once, and in the simulation 70 µs a packet gives 74 ms.

**The change.** Once the cut has committed, a gateway that has heard so asks only for a *countdown*. That states an instant which no later leader can change, so it needs no quorum round. It names no
holder, so a follower can answer a whole batch with one reading of the leader's clock, provided that the reading comes after the batch's requests. The follower does no arithmetic. Passing on bounds of its own
would apply the margin for drift twice, and double the hold. The leader records, with the first whole grant, that the holder may admit to blue until the instant, so the drain's proof is unchanged.

Simulated, 600 gateways, the median of three or five cuts, in ms:

| | 10 µs a packet | 40 µs | 70 µs | no cost, 1% delayed |
| --- | --- | --- | --- | --- |
| as it was | 11 | 42 | 73 | 7 |
| countdowns, from the leader alone | 10 | 36 | 71 | 5 |
| 2 followers | 8 | 25 | 43 | 8 |
| **4 followers** | 7 | 16 | 26 | 8 |
| 6 followers | 7 | 12 | 20 | 8 |
| 4, each waiting for its last round before the next | 6 | 16 | 25 | 83 |
| 4, and stop asking at a gap of 12 ms ([patch](patches/countdown-backoff.patch)) | 12 | 12 | 25 | 13 |
| 4, one last request aimed at a random slot ([patch](patches/countdown-slots.patch)) | 16 | 17 | 20 | 25 |
| the same, where a request is repeated at the leader after 6 ms and not 12 | 12 | 16 | 120 | 15 |

The first row and the last column have clocks up to 10% off, and the others true clocks. We expected most from slots, since evenly spread requests would need only 0.4 of a round. They gain only at the one speed for which they
are tuned. Backing off gained nothing. The last row is why a repeated request goes to the next follower and never to the leader, for whom every follower waits.

Real processes (`TestScale`, five managers, ten cuts, the longest that any gateway was closed, in ms). Everything shared three cores of a busy host. `-fleet-packet` makes each manager's reads and writes take turns:

| | without countdowns | with |
| --- | --- | --- |
| 200 gateways, 120 µs a packet | 52 to 97, median 58 | 23 to 29, median 26 |
| 200 gateways, no cost | 9 to 29, median 20 | 16 to 28, median 22 |
| 600 gateways, no cost | 35 to 60, median 44 | 46 to 282, median 61 |

The last row is a loss. There one process plays all the gateways, and its replies queued for 80 to 200 ms in the last 50 ms; followers on the same three cores add work and no capacity. So the gain rests on managers
having machines of their own, and it has not been measured on 600 real ones. With three managers, or packets over 50 µs, the goal of 20 ms is still missed.

Five of six mutants of the countdown are caught within 26 seeds. The sixth, an answer about a later cut, survived 20,000, and has a test of its own.

## Hosts that stall

**Problem.** With followers counting down, the longest hold was still 67 ms on 600 real machines, 15 to 54 on 156, and 4 to 7 on 20. Those hosts stop for tens of milliseconds at a time.
We suspected that one slow machine, or one late answer, lengthened every gateway's hold.

**What the hold depends on.** A gateway is closed for 0.4 of the time by which the leader's last reading for it preceded the cut, plus the delays of that answer. It keeps the best
bounds that it has had, so a late answer never loosens them, and it waits for no other gateway. The reported figure is the longest time from a request's arrival to its admission, at any gateway.
So it includes any stall of that gateway's host which begins while it is closed. With 150 hosts that are each closed for 13 ms, one nearly always does.

The simulation was given such stalls, and measured holds as a gateway does, at 417 requests/s ([patch](patches/cut-stalls.patch)). Messages take 1 ms, a manager takes 40 µs a packet, and clocks are up to 10% off.
Four gateways share a host. The shares of time stalled are the stolen shares of two real runs; the stalls' length of 10 to 60 ms is an assumption. A cell has the median gateway's hold and then the longest, in ms, as the medians
of 11 cuts. The range of the longest is in brackets. [All the rows](runs/cut-stalls.txt) are kept.

| 600 gateways, 4 followers | followers wait for the leader | **followers keep bounds** (kept) |
| --- | --- | --- |
| no stall | 13, 20 (15 to 22) | 12, 16 (14 to 17) |
| one gateway stalls for 50 ms | 13, 56 (50 to 59) | 12, 54 (50 to 60) |
| one follower does | 13, 21 (20 to 29) | 12, 20 (15 to 23) |
| the leader does | 18, 33 (19 to 45) | 14, 18 (15 to 28) |
| gateways' hosts are stalled 4% of the time | 13, 52 (28 to 68) | 11, 50 (27 to 68) |
| 9% of the time | 12, 63 (48 to 82) | 11, 63 (48 to 73) |
| 9%, with 104 gateways and 2 followers | 6, 36 (8 to 53) | 6, 17 (6 to 52) |
| 9%, with 20 gateways, which ask the leader | 1, 3 (2 to 10) | the same |

So the gateways' own stalls are enough to give the real figures at all three sizes, and they do not lengthen the other gateways' holds. The real runs kept only the longest hold, so this is a match and not a proof.

**What was changed.** One machine did lengthen every hold: the leader, for whom each follower waited. A follower now keeps the bounds that the leader last gave it, answers from them at once, and tightens them
every 1.5 ms while it is asked. We had thought that this would apply the margin for drift twice, and that was wrong. The assumption bounds every clock against true time, so a shrunk or stretched duration
may be counted partly on the follower's clock and partly on the gateway's. The follower only subtracts what has passed. It forgets its bounds after 300 ms, since a new log may use a version's number again.

No message changed, and neither did the leader or the node. In two runs of three, the simulation now has one or two followers that batch as v0.6.0's do. Four new mutants of the follower's arithmetic are each caught within 8 seeds.

**What was not.** The longest hold will stay near the length of a stall on such hosts, so the goal of 20 ms is still missed there. A request that arrives just before its host stops waits out the stall with or without a cut.
Only a gateway that is never closed would keep the stall out of the figure, and the promise of no going back rules that out. Subtracting stalls would improve the figure and no request, so we left them in.

**Checks.** Seeds 1 to 40,000 of the simulation pass, with 201,457 cuts. `TestGatewaysHearLateFromFollowers` passed with 51 real nodes, and caught `countdown-opens-green`. It missed `countdown-keeps-blue` in both of two runs, the first with a
weaker form of the patch. Before this change it caught that in one run, with 7 violations in 80,663 attempts, and another run ended early. All ran on three cores of a busy host, so we do not know whether the change made the audit less sensitive.
`TestFollowersCountDownToTheSameInstant` caught that patch in 5 runs of 5.
