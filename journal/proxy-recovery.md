# What kept the proxy down after a shortage of CPU

This ends the proxy's own part in [the collapse](proxy-collapse.md) that [the first cure](proxy-routing.md#the-collapse-is-not-ended) left. **A fleet at peak still does not recover** from the backlog of [a long shortage](#on-the-rig).

**The problem.** When HAProxy was short of CPU for a few seconds at peak, it answered "no gateway can be reached" from then on, while the machines were half idle. We took the cause to be clients' dials, which keep it short of CPU.

## What kept it down

We ran HAProxy on two cores behind the rig's wire, with twelve mock gateways, the trial's clients at 6,000 requests a second, and 12,000 open files. A process took its cores for 0.6 s in every 0.8, for five seconds.
[The patch](patches/proxy-lab.patch) has that lab. The proxy never recovered, although its cores were then a third idle. Its log gave the reason: "Too many open files".

1. **The file allowed more connections than the host had files.** It said `maxconn 250000` and `no strict-limits`, and the rig's hosts allow 20,000. A backlog of 2.4 s at peak is 20,000 clients, who keep their connections.
   That leaves no socket for a gateway or a health check. A host with systemd's limit needs a backlog 25 times as large, so the lasting collapse was mostly a fault of small hosts.
2. **Late connects marked every gateway down.** HAProxy sees a connect end only after all the events ahead of it, and allowed 500 ms. After its last try it also closes a kept connection without an answer, which a client takes for a break.
3. **Each gateway that came back started slowly,** so for 20 s the few that had escaped a mark got nearly all the load. We found this by reading, and did not see it in a run.
4. **`placewell haproxy` reloaded it,** because it took a failed listing of the backends for a file that was not loaded.

Each row is one run, of 18 to 26 s.

| The file | Not done | Normal again after |
| --- | --- | --- |
| As it was | 17,081 | Never |
| HAProxy works out `maxconn` from its limit | 6,277 | Never. Idle connections held every place, and new clients waited in the kernel |
| Beyond seven eighths of that, each answer closes its connection | 231 | 2 s |
| Two seconds for a connect (**kept**) | 0 | 2 s |
| Five seconds | 0 | 3 s |

The second row ran by accident, with the plan's table empty. The longer connect has a cost: a gateway that falls silent is marked down after about 2 s, where it was 0.5 s. So a ticket's second choice is now in another zone, which takes the requests meanwhile.
A keyed request's second choice is still in any zone.

If the marks come all the same, two rules make them harmless. A gateway keeps its share unless its node has restarted or it is down for 10 s. And while under a quarter of the gateways pass their checks, requests follow the plan regardless.
That forgoes HAProxy's resend to another gateway, so the bound is low enough that the loss of two zones in three does not meet it.
A tester found that it also held requests through a restore of the store, when every gateway fails its check on purpose. A gateway that answers its check with an error, or whose port is closed, is now believed.

## On the rig

    bench/rig/rig workloads/larkspur-atomic.json --packet-us 80 --memory-scale 0.05 --haproxy --steady 45 --rollout 0 --starve-proxy --seed 21

This takes three quarters of the proxy's cores for five seconds, with twenty machines at peak on a quiet 32-core host that allows 20,000 open files. Each column is one run. The trial counts neither, since its clients fell behind.

| | 34b3c374 | Now |
| --- | --- | --- |
| Gateways marked down, and of those for want of files | 247, 55 | 4, 0 |
| Requests not done, of about 480,000 | 79,092 | 53,943, of which 22,790 were sheddable |
| Bookings not done | 9,194 | 4,515 |
| Attempts that could not connect; that broke | 95,679; 2,735 | 14,574; 29 |
| The machines' CPU, 15 to 35 s after the shortage | 62% | 73% |
| A booking's p99 at the end, 35 s after | 9 s | 9 s |

So the proxy now passes the work on, and the fleet is still behind at the end. We did not trace why. The gateways refused for overload, and 3,849 transactions were aborted, which suggests the hottest keys' locks.
The other suspect is ours: with over 8,260 clients each answer closes its connection, and the trial's clients dial at most 8,000 times a second. Closing only one in eight ([the patch](patches/proxy-closes-fewer.patch)) gained nothing
in the lab, which recovers either way, and made the last requests wait 4 s longer. It was not tried on the rig. That is the next run to make, beside one with no proxy and a backlog of the same size.

## A request's cost

The profile showed `strcmp` at a sixth of HAProxy's time. A `use-server` rule with a computed name compares the names of all 1,024 spare servers. A stick table now leads from a slot's number to its server.

At 3,000 requests a second on one core of a busy host, old and new in turn, HAProxy took 180, 169 and 172 µs for a request before, and 153, 144 and 169 after.
The new figures include the rules for [crowds](crowds-at-the-proxy.md). Against the CPU of the wire beside it, which shows how fast the host was, that is 6 to 8% less in each pair.

## What we did not take

- **HTTP/2 to the gateways.** In one pair of runs, a mock gateway on net/http took 172 µs for a request, against 120 with HTTP/1.1, and HAProxy about the same. A real gateway would also lose its fast path, which speaks only HTTP/1.1.
  The dials that it saves were not what sustained the collapse, so we did not go on to check the promises.
- **A bound on the rate of accepts.** HAProxy already accepts four connections in each turn of its loop, so the rate falls as it lags. A fixed bound would be wrong for a site whose clients keep no connections.
- **Refusing to start with too few files.** It is the simplest cure, but the shipped file would then fail in most containers.
- **Process variables** for the two bounds. HAProxy 2.6 sets them only in its experimental mode, so they are entries of the plan's table.
