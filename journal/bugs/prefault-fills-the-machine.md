# prefault-fills-the-machine

**Found by** rollouts on real machines of 4 GiB, which two versions fill to within about 200 MiB. In two of six, one machine froze for 10 to 15 s and lost its lease, until the kernel killed green.
1,214 and 166 requests failed. Three rollouts of v0.6.0 had no such machine.

**Cause,** as far as a model shows it. Green prefaults the range that Go will fill next. A small span that Go allocated while that range was being advised split it. A module of 620 MiB, which both machines probably ran,
then went above the split, and the pages below stayed resident and unused. Collections during the advice had left low pages free for such spans, and had been turned off as wasted work.

A program that advises its heap and then allocates 1,585 MiB in modules' sizes skipped 40 to 400 MiB in 35 starts of 300. With those collections it was 2 of 300. Our first guess was that every green had grown,
but on eight machines the fullest held 3,336 MiB, against 3,329 with v0.6.0.

**Fix.** Only the last unbroken part of the range is prefaulted, and a gap below it takes the small spans. The same program skipped nothing in 600 starts.
In two more rollouts on such machines, none had under 192 MiB available. That is too few to prove the cause.

The freeze was a fault of its own, since the kernel evicts every program's code before it kills one. The node now kills a starting version once the host has under 32 MiB available.
It does not see a cgroup's limit, and a version that starts after its cut is not killed.

**Tests.** `TestNoPageIsPrefaultedThatALargeObjectWouldSkip` and `TestAStartingVersionIsKilledWhenTheHostsMemoryRunsOut`. The second imitates the kernel's figures.
