# Why a cut-off zone collapses a fleet at 0.6 of peak

**The problem.** This command collapsed in 2 runs of 6, and the other four had 1.4 to 3.1 times the steady p99. We suspected the trial's client, which shares one limit on dials among all gateways.

    bench/rig/rig workloads/larkspur-atomic.json --machines 21 --load 0.6 --packet-us 80 --memory-scale 0.05 \
        --ramp 20:0.2,10:0.5 --steady 20 --rollout 110 --scenario zone-cut --seed 82

**The finding.** The gateways start it. They take a burst that they could serve for an overload, and refuse at once. Clients then crowd onto the gateways that have not yet refused.
The shared limit is not the trigger. Nothing in the runtime or the client was changed, since the cure is [a new rule for admission](admission.md).

## Method

A model ran these on f7406275 with [a patch](patches/collapse-lab.patch), on a quiet 32-core host (AMD EPYC virtual machines). The patch logs every attempt, and each gate's state five times a second.
`bench/rig/lab zone SWITCH` runs the command above with one mechanism changed, and stops it 12 to 75 s after the cut. So the trial gave no verdict on these runs, and answers were not judged.
All had one seed, and in all the store's leader was in the zone that was cut off. The logging costs the clients some CPU, which may be why more runs collapsed here.

A run has *collapsed* if gateways refused over 1,000 attempts a second in its last 5 s. Every other run refused at most 120 a second then. The offered load is 5,250 requests a second.

## What starts it

| Seconds after the cut | What happens |
| --- | --- |
| 0 to 0.6 | Requests wait for the lost zone's modules and for the store's election. The survivors hold two to three times their usual number, so clients open about 500 connections to them. |
| 0.6 to 0.9 | Requests end and start together. One to three gateways see handshakes that are 12 to 39 ms late, and go into a *hurry*, in which they refuse at once. They have only 35 to 60 requests in flight, and the machines are under 63% busy in this second. |
| 1 to 2 | The dials into the lost zone time out, and about 1,800 requests come back. The survivors get 6,200 to 7,300 attempts a second, and need about 76% of their CPU for 5,250. |
| 1.5 to 2.5 | The client avoids a gateway for a second after one refusal. So the others get its share and more dials, and go into a hurry too. |

In six runs that logged the reason, the first hurry always came from late handshakes. Five came at 0.63 to 0.84 s, and one at 1.45 s.
Whether the last step spreads is chance. In the two unchanged runs that survived, the client kept about 11 of the 14 gateways in use at the worst. This one collapsed; its columns are fifths of a second:

| Seconds | 0.4 | 0.6 | 0.8 | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 | 2.0 | 2.2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gateways in a hurry | 0 | 0 | 3 | 3 | 3 | 3 | 4 | 3 | 12 | 14 |
| Refusals | 0 | 34 | 0 | 0 | 0 | 0 | 128 | 391 | 409 | 586 |
| Gateways that the client does not avoid | 21 | 20 | 18 | 18 | 11 | 11 | 10 | 7 | 1 | 0 |
| Dials to survivors | 199 | 84 | 0 | 0 | 9 | 57 | 174 | 883 | 1,600 | 167 |

## What sustains it

The fleet is not out of CPU: the machines are mostly 55 to 85% busy while they refuse 3,000 to 8,000 attempts a second. No collapse ended by itself, in up to 36 s.

1. **Clients move as a herd.** Nearly every gateway is avoided, so all traffic goes to the one whose second has just ended. The busiest gateway of each 200 ms gets 20 to 70% of the attempts, against 9% in health.
   In one such second the machines were 23% busy, and served 909 requests. In another run, refusals fell to 108 a second while *every* gateway was avoided, since the client then picks at random. They rose again as gateways came back into use.
2. **Retries come at once.** The client ignores `Retry-After`, so gateways see two to three times the load. The refusals then keep each hurry going.
3. **The herd dials.** Up to 5,000 dials a second time out, and each holds a place in the client's limit for a second. That limit fills, and the trial then says that its clients fell behind.
4. **The client falls back on dead gateways.** When it avoids all, `pick` ignores the health checks, and sent up to 4,900 attempts a second into the lost zone.

Turning off the client's avoidance 10 s into one collapse drained it only slowly. After 20 s more, gateways still held 4,000 requests, and the p99 was 6.7 s.

## Every run

Each figure is a booking's p99 in ms in the last 5 s, among those that were done. A collapse is in bold.

| Switch | What it changes | Collapsed | Runs |
| --- | --- | --- | --- |
| None | | 5 of 7 | 59, **6,740**, **7,214**, **6,623**, **7,765**, **7,022** (the run that was switched at 10 s), 84 |
| `pergateway` | The client has a limit on dials for each gateway. | 1 of 2 | 94, **5,738** |
| `healthy` | The client falls back on healthy gateways first. | 2 of 2 | **6,384**, **6,959** |
| `nosyn` | Gateways never ignore a SYN. | 1 of 2 | 138, **7,402** |
| `noavoid` | The client does not avoid a gateway for a refusal. | 1 of 5 | 55, 67, **7,289**, 75, 84 |
| `nohurry` | Gateways never go into a hurry. | 0 of 5 | 64, 1,059, 65, 224, 3,692 (see below) |
| `FIRST=1` | The rig's wire has real-time priority. | 0 of 5 | 2,770, 1,192, 1,057, 5,349, 120 |

The first four rows collapsed in 9 runs of 13. Against that, 0 of 5 has a chance of about 1.5%. With `nohurry` the fleet refused nothing in the 12 s after the cut, so the refusals were needless.
One run with `noavoid` disagrees with the herd as the only way in: its refusals spread by retries alone.

## Whose fault each part is

- **The runtime's:** it refuses a burst that it can serve, and has no way out of the state that follows. Removing the hurry is no fix, since [plain overload](overload-dials.md) is what it was built for.
- **The client's:** avoiding a gateway for one refusal makes a few dozen refusals into a collapse. Load balancers that eject a server for its errors can do the same, so we kept it. Falling back on dead gateways is a fault too, but mending it cured nothing.
- **The rig's, in part:** its wire is an ordinary process that needs 47% of a survivor's core, so packets wait whenever the node and the program are both busy. With the wire first, handshakes started no hurry.
  But that only moved the queue: four of the five runs ended with a p99 over a second, and one was still getting worse. That run was already unwell before the cut, with a p99 of 714 ms.
  A kernel handles packets ahead of processes only up to a budget, so real machines probably lie between the two. We did not measure them, and left the wire as it is.

## The p99 of runs that do not collapse

| Run | Steady p99, ms | Later p99, ms | Mean CPU | Busiest machine |
| --- | --- | --- | --- | --- |
| 21 machines before the cut, in most runs | 39 to 59 | | 52 to 64% | 63 to 74% |
| 14 machines at the same rate, with no cut, through a rollout | 53 | 59 | 77% | 87% |
| `noavoid`, from 30 to 60 s after the cut | 42 | 62 | 71% | 78 to 85% |
| The same again | 44 | 75 | 73% | 86 to 91% |
| `nohurry`, from 25 to 45 s | 53 | 74 to 81 | 77% | 86 to 90% |
| The same run, from 45 to 60 s | | 3,700 to 5,100 | 67 to 80% | 91 to 100% |

**About 1.3 times is only the load.** Fourteen machines that never lost a zone have that p99.

**The rest follows the busiest machines.** The survivors keep a layout that was made for 21, and in two runs one stayed at 24 or 34% while most were at 70 to 88%. A machine at 90% takes many seconds to clear a backlog.
Seven runs without a collapse logged their slowest hundredth of bookings and had a p99 over 200 ms. In five of them two gateways had 82 to 100% of those, and in the others 26 and 42%. The three hottest keys were no slower than the rest, so locks are not the cause.

We did not reproduce 3.1 itself. The last row began at about the rollout's cut, and the planner then began to regroup all 14 machines. That happened in one of three runs that went so far, and is not traced.

## Wrong guesses

- *The shared limit on dials is the trigger.* It was 30 to 37% full when the first gateway refused, and no request waited for it until refusals had spread. A limit for each gateway collapsed too.
- *It depends on whether the store's leader is lost.* That was lost in every run, good or bad.
- *Ignored SYNs, or dials into the lost zone, sustain it.* It collapsed without each.

## For the next design of admission

1. **Do not take late handshakes for overload.** They come with any stall, and depend on how packets are scheduled. Refuse only when the line cannot be cleared in time at the rate of service that the gateway has measured.
2. **Leave room for a zone's loss.** That is a stall of 0.6 s, and then a third of a second's traffic at once, on machines that are 76% busy. Without the hurry, the longest lines held about 150 requests among 14 gateways. A fixed line of 16 to 64 for each may be too short for the busiest.
3. **Expect a refusal to move a gateway's whole load.** Test with the trial's client as it is, and with several gateways. A test of one gateway cannot show a herd.
4. **Test the way out.** Force a collapse, for example with one second of refusals everywhere, and require recovery at the same load. The cut alone starts one in only some runs.
5. **Have the Go client shift its load by degrees,** honour `Retry-After`, and share connections, so that a stall opens none.
6. **Even out the survivors.** The goal of 1.5 times leaves only 0.2 beyond what the load costs, and needs the busiest machine under about 85%.
7. **Run each design with the wire at both priorities,** five times each.
