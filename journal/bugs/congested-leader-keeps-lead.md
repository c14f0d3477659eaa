# congested-leader-keeps-lead

**Found by** a model checking a fleet under slow links. With the leading manager's inbound link cut to 100 to 300 kbit/s, it led for 13 s or more, and six
healthy nodes lost their leases. Each such fault had 600 to 2,500 of about 9,000 attempts refused.

**Cause.** The followers' small answers got through, 0.1 to 1.4 s late, which is enough to keep the lead. A node's renewals share a connection with its
reports, and TCP backed off for longer than a lease. A tunnel through a follower ends at the same link.

**Fix.** The leader times a round with its followers every 400 ms. It hands over when four of the last eight took 100 ms, and a quarter of the leased
machines have been silent for three tenths of a lease. Neither sign is enough alone: machines die, and slow rounds cost nothing. `status` shows `leader_resigned`.
The same faults then failed no request, in two runs. A link that starved under a quarter of the machines still cost those their leases, so one silent machine
is now enough once ten of the last sixteen rounds are slow. That rule is off for 10 minutes after any hand-over. A model found that without this,
one sick machine moved the lead of distant managers six times in 90 s (`TestOneSickMachineMovesTheLeadOfDistantManagersOnlyOnce`). The rule has been tried only in simulated time.

**What remains.** A link that is congested before a new leader has heard from the fleet is not acted on at once.

**Cost.** 2.5 more rounds of heartbeats a second. Managers that are 100 ms apart, or starved of CPU, change leader when a machine goes silent, at most once in 10 minutes unless a quarter do.

**Wrong guess.** Judging rounds against the term's quickest missed a link that was slow from the term's start.

**Tests.** `TestALeaderWithACongestedLinkGivesWay` and `TestOnlySlowRoundsAndSilentMachinesTogetherDeposeALeader`.
`TestALeaderThatStarvesAFewMachinesGivesWay` covers the few machines.
