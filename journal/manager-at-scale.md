# One leader and 5,000 nodes

**Problem.** The leader must stay under two cores and lapse no lease, with 5,000 nodes and 200 modules, through rollouts
and failovers. `TestScale` runs five real managers, each a process with `GOMAXPROCS=2`, against nodes that speak the real
protocol over TLS and run nothing. That limit makes "two cores" true by construction, so what is tested is whether two
are enough. All runs shared a 32-core host with a load average of 45 to 115, and the nodes shared five or six cores.

**The starting design.** A message from a node does constant work and rings one bell. The planner, the rollout and the
building of orders each work on a snapshot, on a goroutine of their own, and rest four times as long as they worked. The
lock that leases need is never held across I/O or planning. The guess was that this would keep leases clear of the rest.
It was wrong: no lock was the problem, the scheduler was.

| change | what the run at 5,000 showed | least lease left |
| --- | --- | --- |
| none | in the first deploy the leader **lost its term**. Up to 5,000 goroutines were encoding orders, ahead of the log's heartbeats. 1.9 GiB | 0.22 s |
| orders are encoded one node at a time, and the release and routes once | the term held, and the first deploy took 6.7 s, not 16.8. Then the leader was killed, and **leases lapsed**. TLS handshakes were 34% of one manager's CPU over the run | 5.5 s, then -5.6 s |
| a node asks one manager at a time; connections give back large buffers | no lapse through a killed and a frozen leader. 0.7 GiB | 0.65 s |

The first version of the search for a leader asked all five managers at once, which is quickest for one node and costs
a fleet four handshakes each. A node that doubted a busy leader also dialled it again, on a follower's word. Now it asks
one follower, goes where that points, and widens the search only while nobody names a leader. The third row changed the
test's nodes too: they now share that code with real nodes, where before they hung up after 2 s of silence.

Queueing for the one encoder has a second use: a node's orders are read when its turn comes, so a backlog merges changes
instead of growing.

0.65 s was a thin margin, and in [a later series](runs/manager-scale-one-connection.txt) on a busier host leases lapsed: by 2.8 s at 2,500 nodes when
the leader was killed, and by 6.3 s at 5,000 in the rollout.

## No handshakes in an election

The new leader still made 5,000 handshakes, which cost a manager about 3 core-seconds, before the last lease could be renewed. The options:

| option | verdict |
| --- | --- |
| X25519 alone, without the post-quantum half | not built. It saves about a third, and weakens every link |
| session resumption | not built. TLS 1.3 still does the key exchange, and managers would have to share ticket keys |
| renew before the first status | not built. The handshake comes before both |
| an idle connection to every manager, opened at random within about 10 s of starting | kept |

Idle connections alone would miss a leader that loses its term and wins the next, since a connection was tied to one reign. So a
connection now carries one session after another, and asking who leads is what ends the last.

5,000 nodes now need 25,000 descriptors, more than the test's process may have, so they run in four processes. That alone changed the result, and the
old code was measured both ways ([the lines](runs/manager-standby.txt)). Least lease left, where 7.5 s is undisturbed:

| code | the nodes | leader killed | leader frozen |
| --- | --- | --- | --- |
| one connection | one process | **-1.5 s** | not told apart |
| one connection | four processes | 5.2 s | 4.4 s |
| standby connections, at the same time as the row above | four processes | 6.7 s | 7.0 s |
| standby connections, again | four processes | 7.1 s | 6.6 s |

So much of the old lapse seems to have been the test's own: one process making 5,000 machines' half of the handshakes. The first row is also from another minute on a
noisy host. What the design gains is the rest: a failover takes 0.4 to 0.9 s of the margin, where it took 2.3 to 3.1.

**What is left.** If every node loses its connection to a leader that stays, all shake hands again. The test now does that too, and it left 4.1 s.
Followers hold a socket for each node, and their memory was not measured.

## Acting on a partial picture

A new leader hears from nodes one by one. Orders built from the first few would take everyone else out of their peers.
The first rule waited for all logged machines, or for 6 s from the election with nobody new in the last second. At 600
nodes and a frozen leader, test nodes that took 8 s to give up arrived after that wait had ended, and at least 21 of them
got orders in which some module had no peer. The wait now runs from the first node's return. It also starts when most
machines vanish at once, which is more likely the manager's fault than theirs. Separately, a machine that is down stays in
the peers if it has the last replicas of a module, since it may have lost only the manager.

The price: if most machines really do die together, repairs start 3 s late.

## The log stores, and the leader decides

Commands are writes of named values, proposed in the term that decided them. Replicas run no rollout logic, so managers
of different builds cannot diverge. If a write's outcome is unknown, the leader throws away all soft state and starts
again from the log, exactly as a new leader would. That leaves one recovery path, and it is the one that is simulated.

## 300 whole machines on one host

    go run ./cmd/trial workloads/larkspur.json --machines 300 --rate 60 --memory-scale 0.005 --time-scale 0.4

This [run](runs/300-machines-one-host.json) **failed**: 54 of 7,876 requests were not done, with no fault. Every other check passed, and both rollouts
finished, in 66 and 69 s. Between moves a booking's p50 was about 11 ms. The host had 32 cores, other work, and priority over the trial.

The trouble came whenever many machines changed at once. The first regrouping, 7 s into the traffic, changed half the machines at a time with 2,684
module starts, and bookings took about 5 s for the next 20 s; 39 of the 54 were lost there. Starting green did the same more mildly, and the leader lost its term
four times. The cluster used 2,000 core-seconds, or 6.7 for each machine, on almost no traffic. Separate machines would each pay that from their own
core, so this shows a cost, but not that they would fail.

At this memory scale, each version's first placement was also followed by repairs on about a third of the machines, because a shape was found not to fit.
An earlier try at 300 requests/s, beside a scale test, lost 2,819 of 29,067 requests, let leases lapse, and was stopped before any cut.

A profile at 100 machines put a third of the CPU in TLS handshakes, and routers now [dial by need](choosing-peers.md#when-to-dial-them). The same command was then run once more, at c55ad2c:

| | not done, of 7,876 | core-seconds | booking p50 | p99 | the two rollouts | terms lost |
| --- | --- | --- | --- | --- | --- | --- |
| [first](runs/300-machines-one-host.json), failed | 54 | 2,030 | 233 ms | 9.2 s | 66 and 69 s | 4 |
| [second](runs/300-machines-one-host-second.json), passed | 0 | 790 | 8 ms | 0.96 s | 25 and 25 s | 0 |

Not all of that is the change's. The host had less other work (a load average of 41 at the start, and 142 at the peak), and the planner and the transport had
changed too. Starting green on 300 machines at once is still too much for 32 cores: bookings took up to 1.6 s meanwhile.

## Orders that grew with the square of the fleet

`TestScale` had no keyed module, and its machines all reported the same CPU. It also read its bytes from `/proc`, which no longer counted the transport's system calls. With those repaired, 600 machines each exchanged
50 to 96 kB/s with the leader while 200 modules were regrouped or rolled out. Every replica that started changed a list that went whole to all 600, and so did every owner's weight.

We guessed that those two were most of it, and sent them as patches, with a gap only between changes of weights and of green's peers. With 200 modules that hardly showed: a count by part found that the routes, 4 to 26 kB, were resent one to three times a second. What helped more was a gap between all
a node's orders, which merges changes of every kind. With 45 modules, bytes a second for each machine:

| | in a rollout, ten each | the rollout |
| --- | --- | --- |
| whole orders, at once | 35 to 46 kB | 1.5 to 2.2 s |
| patches, and a gap for advice | 26 to 39 kB (six rollouts) | 1.5 to 2.0 s |
| patches, and a gap for all (kept) | 16 to 18 kB; in another run, 11 to 31 kB | 2.4 to 3.1 s; 2.1 to 5.2 s |

The test's modules start at once, so its rollouts have far fewer changes than real ones, and the gaps' cost, about a second, is most of their length. A stage or a recall never waits. So the orders that follow the logged cut start a
gap, and no others compete with the countdown. A fleet under 28 machines has no gaps.

**Left.** The routes are still sent whole. They do not grow with the fleet, and the gap bounds how often they go.

## Memory over many rollouts

Three managers had held 60, 64, 73 and 78 MiB in the quarters of 200 rollouts. A repeat with heap profiles, which ran out of time after 180, gave 50 MiB after 40 rollouts, 55 after 100, and 58 to 61 from 120 to 180.
It is no leak in Go: from rollout 70 to 160 each manager's goroutines stayed the same, its heap target moved by at most 0.6 MiB, and between rollouts 10 and 70 no allocation site stood out. We guessed Pebble's cache, which is outside
Go's heap; over 275 rollouts of one manager it stayed empty, and the memtables stayed at 2 MiB. The cause of the last 2 MiB a manager is not known. The C allocator's arenas are a guess that was not tested.
