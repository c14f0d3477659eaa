# A check of replicas and healing

A model that wrote none of this code read it, and ran it on a busy host. Every verdict here is model-labelled.

## Found and fixed

| bug | how |
| --- | --- |
| [A token let an old disk count, and a commit was lost](bugs/suspect-witness-honours-token.md) | Reading, and then the simulation |
| [A server erased the only copy of confirmed writes](bugs/replaced-server-erases-only-copy.md) | Reading, and then real processes |
| [`replace` stopped a shard for a whole copy](bugs/replace-skips-copy-after-election.md) | Real processes |
| [A damaged leader kept a member empty](bugs/damaged-leader-starves-empty-member.md) | Real processes |
| [`replace` seated another group's member](bugs/replace-seats-another-groups-member.md) | Reading |
| [`recover` waited for a former member in another shard](bugs/recover-waits-for-reused-former-member.md) | Reading |

## What held

- Under the audit's load, each zone in turn was cut off by dropping packets: both ways, inwards and outwards. With three managers and with five, every group
  was mended, the layout returned, and no answer was wrong. A zone that was cut off nine times, for 3 to 16 s with a delay of 4 s, also ended whole.
- With a zone cut off, twelve clean restarts of the other servers each counted within 2.3 s.
- A shard of two million records, 300 MiB, was healed over a link of 100 Mbit/s. The first spare died in its copy. During the second's, the source restarted and the spare crashed.
  A `replace` then lost its leader, and a table was damaged. After the fixes, none of 3,074 increments failed, and every record read back right.
  `await`, `status`, `/health` and the metric never called a copying replica healthy when they were asked.
- 1,500 simulated runs mixed a missed move, old disks and clean stops, in groups of three and five. Without the first fix, they lost a commit at seed 14.
- The manual's steps for going back to a state that was set aside worked for a shard and for the managers. Five mutants of the new rules were run, and each was caught.

Not run: healing beside members of v0.6.0, and a leader's disk that fills for a dead follower, which only the package's tests cover.

## The tests that were replaced

| test | verdict |
| --- | --- |
| The simulation's fault budget | It is narrower only while a former holder has helped with its own move, which could not happen before. It did not hide the token's bug, which is within it. |
| `TestAGroupOutlivesADeathDuringAMove` | It is stricter, and the remedy is still tested. |
| `TestNewHolderDoesNotCommitItsOwnMove` | It is as strict. The old member must now be down for the move to stay open. |
| `TestAShardsLogForADeadFollowerFitsItsMemory` | A leader no longer keeps that log in memory, and the bounds on its disk are tested. |

## What is left

- If most of a group returns with disks from before a replacement, they seat the former member again once it is a spare, and serve without the later writes. Nothing tells the
  operator that the successor's disk had more. It is kept for a week.
- A spare keeps the part of a copy that it never finished, until it begins another.
- A replaced server becomes a spare only once its group is whole, so it cannot stand in for a second dead member.
