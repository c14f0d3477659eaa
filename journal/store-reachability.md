# A shard's leader that is only half there

## The problem

A leader that machines could not reach, but its followers could, led on, and 68% of attempts failed. A frozen leader cost its keys 0.78 s, and bookings about 1 s.

## Cut off from machines

| option | verdict |
| --- | --- |
| The leader steps down when it hears no client | Not built. A quiet shard looks the same, and it does nothing for a cut that strikes a few machines |
| Clients complain to followers, who depose it | Not built. Two groups of machines that each miss another server would move the lead for ever |
| A follower tunnels bytes to the leader | Not built. It keeps TLS from end to end, but costs the leader a handshake and the follower a connection for each client |
| **A follower forwards each call, once and unchanged** | Kept. It serves any cut, in either direction, with no election. Tickets make a change of path safe, as they do a change of leader |

A client asks for forwarding 300 ms after it began to search. Sooner, and every client would ask just as a frozen leader is being replaced. A follower forwards only to a
server of its own group, and only the operations that the caller's role may use. Backups are not forwarded.

Forwarding costs a round trip, so a leader that gets most calls that way hands over, at most once a minute. We first allowed it 2 s, and had clients look for the leader every 2 s.
`TestPowerLossAtOneHolderOfARelayedWriteAndAWipeOfTheOther` then failed: after a restart behind a 1 s cut, clients took the forwarded path for just long enough to move the lead.
Now it waits 4 s, and clients look again at once and then ever more seldom.

## A follower that sends receipts

A follower that is cut off from a client still completes majorities, so each write waits 20 ms for the leader's reply. The client paused receipts for a second, but any receipt ended the pause,
and the two followers often change roles. Reopening the streams after two misses in a row had the same flaw. Now a miss makes the client probe each stream's connection,
and it asks for no receipt until all have answered. So a cut costs each client one such wait.

## Frozen

Followers of a shard stand by a silent leader for 350 ms, not 700. A stall of 200 ms, plus the 100 ms between an idle leader's heartbeats, still fits. A leader of under 5 s gets the old
time, so longer stalls cause at most one election in 5 s. Managers keep 700 ms: no request waits for them, and their new leader has soft state to collect.

## Results

The longest wait of any update, in the simulation with real servers, where a round trip takes 1.2 ms. 30 seeds of each stayed within the test's limits, which are 600 ms for the leader's
faults (2 s if it is only unheard), 50 ms for a follower's and 1.3 s for a paused node.

| fault, one seed | longest wait, ms |
| --- | --- |
| the leader is cut off from all machines, from one, or in one direction; or is frozen | 410 to 510 |
| the follower that sends receipts is cut off from machines, or is frozen | 8 to 23 |

On real processes, on 4 cores of a busy 32-core virtual machine, one run each:

| fault | result |
| --- | --- |
| a cut from one machine of six for 12 s, and then from all, during a rollout | no request failed; the worst second's order p99 was 660 ms |
| the leader paused for 8 s, 600 requests/s | order p99 was 0.99 times steady from 1 s after the pause, and 0.85 times as it woke; the worst second 489 ms |
| the leader paused for 4 s, `storeload -rate 15000 -fault pause -wake 4s` | the longest write took 414 ms. As it woke and caught up on the same cores, one half-second had a p99 of 8.9 ms against 4 |
| the leader's syncs delayed by 3 s, with `strace` | the longest write took 511 ms; that code is unchanged |

In the simulation of consensus a frozen leader is replaced in 401 ms at the median and 559 at worst, of 200 seeds.
