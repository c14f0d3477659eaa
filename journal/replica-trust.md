# Replicas that come back with an empty or old disk

**Problem.** Raft assumes that a member never forgets. One that does can elect a lagging member, and acknowledged writes
are gone. The rule was given: every start is suspect, until a majority admits it without it, or all members elect in two
rounds. The question was how to get that from etcd's Raft without a fork, and how to know that it holds.

## Fitting it to the library

These came from reading the library's source. Only the last of each list was built.

- **Not counting a suspect.** Dropping its acknowledgements stops the flow of entries to it. Making it a learner shrinks the
  quorum: five members with two suspects would commit on two. So its seat stays a voter that is never heard, and the
  leader alone adds a learner with another id. A new learner for each incarnation also avoids the library's belief that a
  follower's log never shrinks.
- **Timers.** The election timeout uses a random source that cannot be seeded. We never tick the library, and step its
  heartbeat and quorum messages ourselves.
- **Replacing a member.** With Raft's membership changes, "all members" depends on which configuration an old disk holds.
  Seats are fixed instead, and a log entry moves a seat to another address. The price is that a group cannot change size.
- **Bootstrap and restore.** The first state is put on one member. The others are empty, so the ordinary ballot and
  snapshot do the rest, and there is no second path to get wrong.

One rule is ours: when most disks are empty, a ballot waits for the operator, because commits may be gone and the group can
see that.

## What the simulation found

The first version passed its tests on real sockets, and its first 4,000 seeds. That meant little: with trust given at the
leader's commit index, a known flaw, a run first failed at seed 12,506. We added one compound fault (freeze the leader until
the others move on, then leave it alone with a member that forgot). The flaw then showed within 100 seeds, and so did
bugs of our own within 16,000.

| found after about | bug | fix |
| --- | --- | --- |
| 3,000 seeds | **Wrong entries applied.** A leader stepped down in the tick of a heartbeat. Its learners were dropped first, so the heartbeat went out with what a former incarnation had acknowledged, and the follower committed its old log up to there | A deposed leader sends nothing, and a suspect accepts only what was made for its learner |
| 1,000 seeds | No leader. A member that had not heard of a move ignored the new holder, whose log was the best | Hellos from strangers are answered |
| 135,000 seeds | **Commits lost.** After a ballot, a new holder helped to commit its own move. One wipe later, the former holder and a lagging member were "everybody" | The new holder stays suspect until the others commit the move, even if it leads |
| 310,000 seeds | No leader. A member ignored a pre-vote for a term that it may not vote in, so the candidate never learned to go higher | It answers with its term |

The last two were beyond the reach of the seeds in CI, and the first of them now has a scripted test. One more failure was the
simulated operator's, who named too many dead to a member with an old list. The real command would have failed the same way.

The fix of the third bug made a fifth, which first showed at seed 751,456 and then five times in 140,000: the leader counted
the new holder as support, so it stayed in office with no quorum when another member restarted. It now steps down.

## The million

At 1318511, seeds 0 to 999,999 ran in 586 s on 8 cores: 59.4 million entries committed, 3.7 million leaders, 53.9 million reads.
No commit was lost, no read was stale and no term had two leaders. **One run, seed 905,050, did not heal:** a new holder
restarted, had forgotten that its move was committed, and waited for a member that had just died for good. The commit index that
settles a move is now written at once. After that, seeds 850,000 to 999,999 all passed.
A crash before that write still leaves the same wait.

At f4743c2, a fresh million, seeds 1,000,000 to 1,999,999, ran in 615 s on 6 cores of a busy host: 59.4 million entries
committed, 3.7 million leaders, 53.9 million reads. **None failed**, in safety or in healing. At d25973d, with the same core, the first million
was run again in full, and all of it passed too.

Another million, from seed 2,000,000, passed at f936777, with eras and thrifty leaders.

    go test ./internal/replica/consensus -run 'TestSimulation$' -v -timeout 0 -first-seed 1000000 -seeds 1000000

## Showing that each rule is needed

| rule switched off | caught |
| --- | --- |
| trusted from the start | by random runs, within 100 seeds |
| trusted on reaching the leader's commit index | by random runs, within 100 seeds |
| one round in a ballot | by a scripted schedule, in 20 of 20 seeds |

We did not try random runs on the last. With one disk missing at a time, the schedule that we found needs five members, a
candidate misled by old hellos, and eight wipes in the right order.

We also tried to show that the check of a sender's address is needed, and the search ran for 33 s without a loss. A candidate
asks only the addresses in its own log, so that check guards against little more than late replies. It stays, unproven.

## Not covered

The simulation runs the core, not the files or sockets. The log and the snapshot's installation have power-cut tests of
their own on a simulated file system. A full disk is tested by injected errors, not on a real file system.

## A recovery that forgets a cut

`recover --accept-data-loss` let the managers go on from a disk that might lack the latest cut. They then leased the old version again, and
a gateway that had restarted would serve it. A restore was already safe: it skips version numbers, admits nothing until one more cut, and waits out
every earlier lease. So a recovery is now finished as a restore. The question was how a leader knows that there has been one.

| the mark | why not |
| --- | --- |
| The newest version that nodes or the store's floor know | After a power cut no node remembers one, and the floor rises only when blue is gone. The one node that knows may be unreachable |
| A command from the operator, once there is a leader | That leader has granted leases by then, and the operator's command may be interrupted |
| An entry that the ballot's winner logs first | Raft sends its own empty entry before it. In a group of five, the others can be trusted on that alone, and elect a leader without the mark |
| **Kept:** the term. An excused ballot jumps to the next billion, and the managers store the billion that they last dealt with | |

Only the last was built. Terms never fall, so no crash can lose the mark, and no message or file changed its format. The price is one more rollout
before service returns, even if nothing was lost. `TestRecoveryThatForgetsACutDoesNotGoBack` fails without it: version 1 serves after version 2.

## Two restores that went back

`TestBackUpAndRestore` had failed once on a loaded host, and its message had been lost. It passed 24 times more, and then failed with eight copies on two cores:
version 1062 was followed by 1048. A restore skipped 1,000 numbers and one for each second of its *backup's* age. So restoring an old backup, and then a newer one,
gave a lower number the second time, or the same one. An operator who first restores the wrong file would meet that, and the store's floor would then refuse every write.
The number now comes from the age of the cluster's root certificate, which is the same for every backup. The price is long numbers after a restore.

## Rules that no test needed

An outside check zeroed `votesAfter`, and nothing failed. We then listed every rule that the package adds to Raft for safety, 70 in all, and broke each
in turn through a build overlay. We had assumed that 4,000 seeds of the simulation covered nearly all of them.

| tests run over each mutant | caught | time for all 70 |
| --- | --- | --- |
| Those of this package at a65e469 | 28: 26 by the simulation, and one each by its two directed schedules | about 2.5 minutes, three at a time |
| **Kept:** a script for each rule (`TestRule…`) | 70 | 16 s, eight at a time; the scripts alone take 12 ms |

The 42 survivors included "a suspect does not vote", "a vote is written" and "an empty majority waits for the operator". Many rules are the second of two guards:
a suspect's vote is also not counted by the candidate, for example. Others need three or four faults in one order, or more damage than the nemesis's budget allows.
More seeds cannot catch the first kind, so we did not try them. A script drives one core and plays its peers by hand. It shows that the rule is *kept*, and not
that losing it alone loses a commit.

The obvious case for `votesAfter` would pass without it: Raft refuses a vote in a term whose leader it knows. The rule matters only for a term that began,
with no leader, between the admission and the end of the catch-up.

## A deposed leader that hid a loss

The [simulation of recoveries](recovery-simulation.md) cut a shard's leader off, wiped the other two, and ran `recover`, which answered that one of them "is not dead: it answers,
and has a state". The leader had not yet noticed that it was alone, and had sent both a snapshot. The next ballot saw no empty majority, so the group went on by itself, in the same era,
without whatever the other two had committed meanwhile. A frozen leader counts no ticks, so the window can be any length. For the managers, that is a forgotten cut with no restore after it.
The consensus simulation could not find it: its nemesis never destroys the only copies of a commit. `TestFrozenLeaderDoesNotHideTheLossOfTheOtherDisks` lost a commit on its first run.

| fix | |
| --- | --- |
| Remember that a member *started* empty, and say so in its hello | Not built. A second restart forgets it, unless it is stored, and it changes the protocol |
| Hold back only snapshots | Not built. Raft asks its storage for a snapshot without naming the peer, and one that is dropped must be reported as failed |
| **Kept:** ignore a learner's answers until its admission has committed | One condition, and no change of format. A catch-up starts up to a heartbeat later. 40,000 seeds pass |

The price: if two members of three come back empty within a second, under a healthy leader, the group now waits for `recover` although nothing was lost. The docs always said that it would.

## The exact rules

These are as of ff403fc. Since then, tokens from [a clean stop](clean-stops.md) or [a crash](crash-marks.md) have become a third way, and [an admitted suspect may vote](replica-moves.md).

A replica cannot tell that its disk is old, so after every start it is *suspect*: it gets the log, but its votes and
acknowledgements count in no quorum. It becomes *trusted* in one of two ways.

1. **Admission.** The leader logs the replica's new incarnation, and a majority commits that entry without it. Only then does
   it send the log or the state, so a deposed leader cannot fill empty disks and hide their loss. The replica
   applies the entry and, if it is a manager, fetches the binaries. It never votes in that term or an earlier one.
2. **A ballot**, when there is no trusted majority. Every member votes, in a term above its own and with Raft's log
   check. Then every member confirms, in the same incarnation. Each is trusted once it holds the winner's log. A manager
   fetches missing binaries afterwards.

A leader sends a heartbeat every 100 ms. A follower stands by a silent leader for 700 ms ([350 in a shard](store-reachability.md#frozen)), and an election needs a majority
that has lost it too, so one slow or cut-off member starts none. Safety depends on no clock.

`internal/replica/consensus` has no clock, socket or disk. Its tests drive it through loss, delay, reordering, duplication,
old messages, partitions, pauses, stalls, restarts, lost unsynced writes, empty and old disks, replacements and deaths. They
check that nothing committed or relayed is lost, that a term has one leader, that a refused command never runs and that confirmed reads are
linearizable. Then they heal the group and require progress.

    go test ./internal/replica/consensus                                               # 4,000 seeds; 200 with -race
    go test ./internal/replica/consensus -run 'Simulation$' -seeds 1000000 -timeout 0  # about an hour of CPU
    go test ./internal/replica/consensus -run 'Simulation$' -seed 93 -v                # replay one, with a trace
