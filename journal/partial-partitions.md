# A leader that some cannot reach

**Problem.** A manager leads for as long as it hears its peers. With the leader cut off from the nodes alone, every lease lapsed, and 78% of attempts
failed over 40 s. A single node that reached only followers stopped serving, and an operator in the same place could give no command. Two scenarios reproduced it:
together they saw 1,190 requests fail before they were stopped.

**Options.** Only the last two were built.

| option | verdict |
| --- | --- |
| The leader steps down when it hears from few nodes | It cannot tell a cut from a dead fleet, and does nothing for one node or for an operator |
| Followers grant leases | The leader would no longer know when every right ends, on which the cut and the drain rest |
| A follower forwards each call | It needs a session for each node at the leader, the caller's identity by proxy, and its own case for uploads and backups |
| A follower copies bytes (kept) | TLS runs from end to end, so every service works unchanged. To a lease it is a slower network, and the proof allows any delay |
| The leader resigns if a follower carries more nodes than come directly (kept) | Requests do not need it. A rollout does, if the leader is cut off from the store as well |

**When to tunnel.** A fleet that reconnects can finish off a leader that is [only busy](manager-at-scale.md), and each tunnel costs it one more handshake. So a node first opens a bare TCP connection, which
the leader's kernel answers however busy it is. If that fails for 300 ms, the path is at fault, and the node tunnels at once. If it succeeds, the node waits 3 to 4 s more, which still covers a
firewall that has lost the connection's state. From a cut to the new session is therefore about 2 s, or 6 s at worst, of the 7.5 s that a lease has left. A one-way cut stalls TCP in both
directions, so it is the same case.

That was not enough at first. With 2,000 test nodes joining at once on three cores, handshakes took over 4 s and the starved nodes' own timers ran out, so hundreds tunnelled: leases lapsed by 1.1 and 2.1 s, where
1.8 and 2.2 s were left without tunnels. Now a handshake under way counts as proof of the path and has its full 10 s, and a timeout that was noticed late is tried again. That left 0.4 and 1.4 s. When all 2,000 reconnected it left
3.7 and 5.1 s, against 3.5 and 5.4 s without tunnels.

A node goes back once its idle connection to the leader has opened again and answers. The old connection stays for 2 s, since the leader takes a node whose connection ends for dead.

**Resigning.** Raft picks the successor, which may be no better placed, as when each zone reaches only its own manager. So each manager resigns for this at most once in 10 minutes, and not while a
cut is scheduled. The notice goes in the log, since only the next leader can show it.

**What needed nothing.** Any manager signs certificates, and a node tries each. Binaries come from followers and other nodes; a node with a tunnel now tries its follower before the other managers, because a
silent source costs 10 s.

**Results.** No request failed in any of the scenarios of `e2e/scenario/path_test.go`. The longest cuts the leader off from one machine, and from all six, for 11 s at each of five steps of a rollout:
34,643 requests in each run, all done.

`workloads/faults-partial.json` adds one-way cuts of the leader in each direction, and no request failed in those.

**Left.** A tunnel has one hop, so the node must reach a manager that reaches the leader. Commands that talk to nodes or stores themselves, such as `logs`, need their own path. A cut that strikes in the last second before
a rollout's instant holds that gateway's requests until it has its tunnel.

## A dead machine stays listed

A new leader knew only the holders of leases, who are forgotten 22 s after their last renewal, so "5 of 6" became a green "5 of 5". Keeping them in the roster would make each new leader wait for them in a drain, and for its picture
of the fleet. So the log has a second list, which only the status reads. A machine that was stopped, drained or removed is marked as having left, and deleted once the roster has let it go; deleting it sooner would let the next
leader find it in the roster and list it as dead.
