# A crash while a zone is down, and tokens that expire

**Problem.** A restarted replica is [suspect](replica-trust.md), and only [a clean stop](clean-stops.md) left it a way to count without a majority of others. So with one zone down, one
crash of a process stopped its group until an operator accepted a loss of data. A second problem had the same root: a token lasted for ever, so a witness that `recover` had left out
[could honour it later](bugs/recover-misses-living-witness.md).

## What a mark proves

The plan was to write the term, the vote and the end of the log to a file in memory before each acknowledgement, and to trust a disk that has reached them. That shows that the disk has
all that the last process *on this host* promised. It does not show that this process was the last to count. The volume may have been used on another host and have come back old, or the
host may have gone back to a snapshot of its memory. In the simulation, a mark that needs no witness loses a commit.

So the mark holds tokens too. A crash gives no notice, so a trusted replica renews them twice a second, and the mark is in effect the file of a clean stop that is always up to date.
The hard question is whose tokens count.

| option | why not |
| --- | --- |
| Any peer that has seen no later incarnation honours the mark | Two copies can go to different peers. One commits with the first while the second is cut off, the host goes back, and the other copy finds the second. The mutants "a full set expires" and "the heir of a full set waits" each lose a commit so |
| The replica names one witness, and names another when that falls silent | Safe. But if the crash and the zone's loss come within a second, the witness is in that zone half of the time. Not built |
| The witness compares its clock with the heir's, to notice a host that has lost time | Whether a snapshot loses time depends on the hypervisor, and a volume that moves loses none. [Added later](old-disks-and-old-majorities.md#a-restart-after-a-snapshot-of-memory), beside the tokens |
| **Kept:** while some peer is silent, the tokens are those of the others, and an heir counts at once. While all answer, any will do, but they last 8 s, and an heir waits 10 s | |

No rule without a clock can have both. If the heir must serve with either peer, whichever died, then a snapshot can meet first one and then the other, and each sees only an ordinary crash.
With the wait, a second copy starts after the first has counted, and by then its tokens have expired. The heir judges their age by two readings of the *witness's* clocks, so neither its own
snapshot nor a late message can make them look younger. Safety thus depends on the assumption that clocks run within 10% of the true rate, which leases already make.

Four more rules came from asking what else an operator would call a crash.

- **A crash before the heir counts.** The leader logs each new incarnation's admission, which used to spend the token. The mark now lists the incarnations that have held the tokens in turn, and
  a witness takes them as one. A clean stop passes them on in the same way, which replaced its wait for the witness.
- **A crash while the heir waits.** A model that tested the change crashed an heir 9 s into its wait, and the next found the tokens expired. Each honour of a full set now renews it. That is safe, since
  every copy's readings are from before the next start, and that start waits afresh.
- **A crash of the witness.** The tokens that a replica has given are in its mark too. They are dropped unless it is by that mark that it counts again.
- **Both at once.** In a group of three, two suspects honour each other, since both would have to be old for that to do harm. In a group of five, two old hosts are a minority, so a suspect honours nothing.

## A recovery outlasts the tokens

A witness that is cut off cannot tell a recovery from a dead third member, and a disk that has gone back holds nothing of the recovery. So only time can end a token. A life that covers a reboot
is 10 minutes, and no recovery should wait that long. But the long life is given only while a peer is silent, and the replica's disk names those witnesses before the mark has them.

| the member that takes part | the recovery waits |
| --- | --- |
| Has counted since it started, or is empty | Not at all |
| Has restarted | Until 10 s after its start |
| Has restarted, and its only witnesses are left out | Until 12.5 minutes after its last token, or after its start if the mark is lost |

The last needs one member to be silent, a second to be lost later, and the third to restart. After a power cut with a zone down, the witness takes part, and the wait is 10 s.
A member that is empty or old at the recovery knows of no token. With the one that is left out, that is a majority of lost disks, which [must not return](lost-majority-that-runs.md).

## The host's memory

The mark is a page of a file in `/dev/shm`, mapped into the process. It has two copies and a word that says which is whole, so a kill cannot tear it, and a commit gains no system call.
The file's name has the boot ID, the directory and the address, and a lock keeps a second process out. At first the mapping held that lock, and a test that kills a writer
found it still held after the process had been reaped, so the file is now mapped through a second descriptor. `/dev/shm` needs no root, and systemd leaves it writable under `ProtectSystem=strict`.
`/run` needs a setting in each unit, and `PrivateTmp` empties `/tmp` at each restart. System V memory has a limit of 4,096 segments for the whole host.
Nothing can tell that a server will never return, so the oldest files that are not in use are removed once a user has 1,024.

`replica.Config.KeepMark` is on in the commands, and off for replicas that a test runs in its own process. In the tests on real processes, `Member.Kill` now removes the mark, so
every test that imitates a power cut or a dead host with it is as strict as before. `Member.Crash` leaves the mark.

## A copy of the file is no mark

A model that tested the change [lost confirmed writes](check-crash-marks.md) by copying a running server's disk and its file in `/dev/shm`, and later starting from both. The witness cannot tell that from a crash, but the host can.

| option | why not |
| --- | --- |
| System V memory, which has no file | The host's 4,096 segments are shared with PostgreSQL, and a container needs the host's IPC namespace |
| The kernel's keyring | Each commit would gain a system call, and containers often forbid it |
| The mark names its inode | `cp` onto an existing file keeps the inode |
| **Kept:** it also names the time of the inode's last change | |

No call sets that time, every write by a system call moves it, and a store to a page of tmpfs that is already mapped does not. So the mark names its own file until anything else writes that. The time of last use moved into the page,
since to set it on the file is a change too. If the kernel ever counts one of the replica's own stores as a change, as it may after the page was swapped out, the next crash is treated as a reboot. That was not tested.
`TestACopyOfTheFileHasNoValue` puts a copy back in five ways, and all five failed before. A snapshot of a virtual machine's memory brings back the kernel too, and so stays an assumption.

## A reboot beside a death

A stops cleanly while B and C are up. It returns a minute later, and finds only C. If it may count at once, then by symmetry it may when it finds only B. So let B and C be cut off from each other. A returns to B and commits.
Its disk then goes back to the stop, and it returns to C, which has seen just what it sees if B has died. The two elect a leader that lacks the commit. So no rule serves *at once* in both cases. There are two ways to do better than now:

- The stop names one witness, as in v0.8.0. That serves in half of the cases.
- The full set lasts as long as a reboot, and the heir waits until it has expired. That always serves, after some minutes.

Neither can be combined with the tokens of 8 s, since one copy could use those and a later copy the others. So either every quick restart beside a zone's loss gets worse, or the stop must be told that the host is going down.
The second way, chosen by such a word, looks best. It also needs `recover` to wait for those tokens, and the simulation to cover it. It was not built, and `TestARebootDuringWhichAnotherMemberDies` is an expected failure.

## The simulation

`TestSimulationOfCrashes` halts a replica, lets it count again on its own host or another while a minority is cut off, and commits without that minority. It then puts back the disk, with or without
the memory, and leaves it alone with those that lag. The general simulation now keeps the memory in half of its restarts, and takes snapshots of it. 7,500 runs of the first, 15,000 of clean stops and 60,000
general ones passed. `TestMutantsOfCrashesLoseCommits` removes eight rules in turn, and the random runs alone must lose a commit. Each rule also has a scripted case and a mutant.

A line of eight incarnations that overwrote its last place stopped the group in 3 of the first 5 runs with repeated crashes. It now starts afresh when the heir counts, has 16 places, and keeps the latest.

Replaced tests:

- The scripted cases of tokens are rewritten for renewals, with the same assertions and more.
- The mutant "the witnesses make a majority" is now run over the simulation of crashes, which catches it far sooner.
- `returnTwice` now cuts a minority off before most stops, since the heir of a full set would not count within the 3 s that it is given.
- The simulation's 60 s for healing no longer runs while a recovery waits for tokens. That wait has its own limit.
- `TestCommitCostsOneMessageEachWay` counts renewals apart, with a limit of their own.

## What it costs, and what it does not cover

[Later changes](prompt-renewals.md) renew the tokens sooner, and leave out a witness whose disk hangs.

- Each member sends each other a request and an answer twice a second, so followers keep a connection to each other. The disk gets one small file when a peer falls silent, and one when it returns.
- A replica that stops while all are up must be back within 8 s to count without a peer that has died meanwhile. A clean stop used to cover any time, if the peer that died was not its one witness.
  So a reboot during which another member dies now always needs that member or an operator, where it did half of the time. Naming one witness at a clean stop would bring that half back. But half of all quick restarts beside
  a zone's loss would then stop the group, and the `recover` after them would wait 12.5 minutes. The two cannot be combined, since one copy could use the short-lived token and a later copy the other.
- With a minority down, it must be back within 10 minutes. A clean stop had no limit.
- A snapshot of a host whose replica is *running* brings back a process that is trusted and shows no restart. That was so before, and no mark can help it.
  If that process is restarted before it acts, it used to be suspect, and its heir may now count by the old mark. A model that tested the change lost confirmed writes so, by copying the disk and the file in `/dev/shm`.
  A renewal now tells the witness which earlier one the mark has, and the witness refuses an older mark. What is left needs the witness to be cut off within a second of the snapshot and until the return, which
  must come before the tokens expire. That witness sees exactly what it sees after a crash, so this is part of the assumption about snapshots of memory.
  A copy of the file [no longer has that effect](#a-copy-of-the-file-is-no-mark).
- A witness of v0.8.0 tells no time, so its tokens do not expire, and are never part of a full set.
