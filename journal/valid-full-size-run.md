# A run at full size that counts

**The problem.** None of the last four runs on 600 machines both passed and counted. Three had a client host that the hypervisor starved.

**The questions that need many machines.**

1. Does a run count when a client host is starved, now that the others take over its traffic? One host has no hypervisor that starves it. A fifth of the fleet, on hosts of the same shape, is the least that has seven client hosts and several shards.
2. Which of a booking's steps make its median and its slowest 1% on such hosts, and does it help to keep calls off a starved owner of a key? The same fleet answers.
3. Do 600 machines carry 250,000 requests a second through a rollout and a zone's loss, within twice the hosts' limit? Only the full size has 63 hosts of the store, of which some are always starved.
4. What does each change to a [move of a lead](moving-a-lead.md) gain when a leader's host loses half its time? The simulation has no queue of packets from hundreds of clients, so the fifth of the fleet answers that too.
5. How does the booking's p99 through a rollout compare with v0.9.0's, and what does the shipped proxy gain? Seventy-two machines are the fewest on which three shards have hosts of their own at the target's load for each.
