# A death during a move

**Problem.** A move took the seat from its holder at once, and the new holder counted only when it had caught up. In a group of three, both other
members were needed all that while, which with a large state is minutes or hours. Automatic replacement makes moves common.

The time has three parts, and each has its own small rule.

| while | rule |
| --- | --- |
| The state is copied, and the old holder answers | The move waits. The new replica fetches the leader's files [ahead](catch-up.md), and stays empty as far as consensus knows |
| The move is logged, and not known to be committed | A member with no leader passes the move to the old holder, in the last leader's term. The two are a majority of the old group, so it commits |
| The new holder is admitted, and is catching up | It may vote for a candidate that knows of its admission, since that one holds all that the seat ever acknowledged |

The second rule needs the admission to be committed with the move, so the two are now logged together, and the operator tells the leader the new
replica's incarnation. The third also helps a wiped replica whose leader dies during its copy.

## What was weighed and not built

| option | why not |
| --- | --- |
| Raft's joint consensus | Both holders need Raft ids at once, and either may have to lead. Seats, ballots, relays and hand-overs would all change |
| Take an uncommitted move back | A member cannot tell whether the new holder is trusted already, so it needs a promise from that one, which is then of no more use |
| The leader counts the old holder until the move commits | It does not help when the leader is the one that dies, and the old holder could hold the move while nobody that may lead does |
| Feed the new replica as a learner before the move | It would close the wait for the log that piles up during the copy. But a replica that has sat down cannot take another seat, and spares must stay spares |
| Trust an admitted replica outright | The leader believes that the seat holds what its former incarnation acknowledged, and would have it commit a log that it lacks |

## What the simulation found

`TestSimulationOfMoves` cuts a member off at each step of a move, and then goes on with faults of every kind. Its one failure was the scenario's: it
let the simulated operator recover with a former holder running, which the real command refuses, and which the other runs never mix. Then 30,000 runs passed.
Each rule also has a scripted case and a mutant.

## The price

When the old holder completes a move, the move is on its disk and one other. If both of those came back old, the member that missed the move
could hold a ballot with them, and lose later commits. That is a majority of the old group with old disks, which no group survives. So the simulation's
budget now counts such a holder's disk until that member has the move. In every state that could be reached before, the budget is the same.

If a leader dies between two packets that split the move from its admission, the group still waits for it. That needs the limit of 1 MiB on an
append to fall between two entries of about twenty bytes.
