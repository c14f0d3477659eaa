# Tokens that follow the group at once

**Problem.** Two members of three had whole disks, and waited for an operator. [One had crashed twice](bugs/second-crash-in-zone-loss-stops-shard.md), [had restarted beside a hung disk](bugs/restart-beside-hung-disk-stops-shard.md), or
[held only a dead member's token](bugs/only-witness-is-the-dead-member.md). The wish was that a majority of whole disks always serves, however slow a restart is, while old disks are still caught.

## That rule cannot be had

A stops while B and C are up, and those two then lose each other. If A may count with either one after any time, it can commit with B, go back to the disk of its stop, and later meet C.
C sees just what it sees if B has died, and the two elect a leader that lacks the commit. So [a full set must expire](crash-marks.md#what-a-mark-proves), and its heir must wait for that.

| option | why not |
| --- | --- |
| A full set in the host's memory lasts 10 minutes, with no wait | A snapshot of that memory then loses commits, as the mutant "a full set expires" shows. Every `recover` after a reboot would wait 12.5 minutes too |
| An heir that waits keeps only the witness that has honoured it, for long | Two copies that start within 8 s could each bind another witness |
| A witness whose disk hangs gives no token | If the third member is dead, a clean stop would get none, though that disk may recover |
| **Kept:** the rules of safety stay, and a replica gets the best set that they allow as soon as it can | |

Any answers that are enough were always a safe set, since the others could have been lost. So these rules choose only when to ask, and which answers to take.

- A replica asks a peer as soon as it hears that the peer is trusted.
- It takes a token that it lacks at once, and not at the end of the round.
- An heir renews as it comes to count. It logs nothing until its mark has the new set, for at most a second.
- A witness says if a write has taken 2 s or its disk has stalled, and is left out if the others are enough. A disk that is nearly full or has failed a read can still admit an heir, so it stays.

No format changes. The word on the disk is a field of the answer that v0.9.0 leaves empty and ignores.

## What the simulation found

Two new tests failed at seeds 47 and 58. The first guess was the round trip of a renewal, and to allow for that changed nothing.

- **An answer that is overtaken took a mark back.** The witness had been shown the later time, and refused the heir as an old copy. That could happen before too, and more requests made it likelier. Such an answer is now ignored.
- **A trusted witness that takes a copy of the state forgets its tokens,** and the holders learn that at their next round. This remains.

## What it costs, and what is left

An heir's first write waits for a round trip, and after a full set for one small file. A member's return may make each peer write that file twice.

The group still waits for its minority or for `recover` in these cases:

- A member is down for over 8 s, and a minority died after it stopped, or less than a second before. A disk takes up to 7 s more to be known as hung.
- An heir crashes during its wait of 10 s, and stays down for over 8 s.
- With a minority down, a member is down for over 10 minutes, or crashes while its witness reboots.
- With a minority down, a member crashes within a round trip and a write of its witness's return, or within a second of that witness's taking a copy of the state.
- By reading, a member restarts slowly while the two others hear it and not each other.
