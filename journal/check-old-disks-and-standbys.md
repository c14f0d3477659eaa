# An attempt to break the rules for old disks and standbys

A model that wrote none of it tested [the wait for silent machines](silent-machines.md) and [the record of PostgreSQL's standbys](postgres-standbys.md) on real processes. Each case ran once.
The findings are as they stood before their fixes.

## What was tried

| Case | Result |
| --- | --- |
| An asynchronous standby with a `cluster_name` of its own lacks a write, and is promoted. The store server and the node have died. | It waits for the operator. |
| The same, but it is started with `standby.signal` removed. | It waits for the operator. |
| The synchronous standby is promoted in its place. | It serves by itself, with the write. |
| All servers share a `cluster_name`, the standbys differ by `application_name`, and the role cannot read that setting. The asynchronous one is promoted. | It waits for the operator. |
| The same, with the synchronous one. | It waits too, and no notice had warned of that. |
| The same, with the asynchronous one started in place of being promoted. | **It served, and the confirmed record read as absent.** It had the primary's timeline and, as far as the role could see, its name. |
| The managers are restored after a power cut, beside a shard that has restarted. | It waits. `shard vouch`, `shard resume` and a restore of the continuous backup each ended that, with the record. The restore needed `--accept-data-loss`. |

## The assumption on old disks

The reason given is that a power cut and a return to old disks leave the same bytes in every member that answers. I looked for a record outside the disks that costs a write nothing.

- **The marks in the hosts' memory are one.** A shard's volumes went back 5 s with no reboot, while the managers were frozen, and its only node died. Each server's mark has the end of its log, so each could have seen
  that its disk had gone back. The shard served, and 20 confirmed records read as absent. A rule could stop it and refuse nothing correct. It would not end the case, since a reboot clears the marks.
- **The loss was not bounded by a second,** as the manual said. The managers were cut off from the shard for 40 s, while the node went on writing. The shard then returned with the disks from the start of that, and all 40 writes
  read as absent, with no problem shown. The nodes could pass their marks on as they renew their leases.
- **The continuous backup is no such record.** It lags by the same second. And a shard that finds later commits there cannot tell its own lost ones from a clone's, so to stop would let a rehearsal stop the real store.

I found no rule that ends the case without recording each commit elsewhere before it is confirmed. So the assumption stands.

## The replaced tests

I read each against the one that it replaces. The waits with no end became waits that are bounded on both sides, and the three expected failures became tests of the new rules or of the assumption. Three checks were weaker:

- `TestNothingIsWrittenWhileASecondStandbyIsAhead` no longer checked that a spare is left out of the synchronous standbys.
- `TestALeaderThatRestartsBesideAServerThatRanOnNeedsNoVerdict`, which is new, passes even if the restarted server is never elected.
- The test on real processes no longer checks that `status` names the silent machine. That of the managers does.

I did not run a resume in a new PostgreSQL cluster, a `recover` of the managers, or an upgrade.
