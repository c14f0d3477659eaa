# outside-kills-roll-back-good-build

**Found by** `workloads/faults-processes.json`, whose operator kills a new version's processes while it is judged. In some runs the good build was rolled back.

**Cause.** An operator's SIGKILL and the kernel's give the same exit status. So the judge guessed that two kills on most machines meant a lack of memory.

**Fix.** The node is told. It reads `oom_kill` in `/proc/vmstat` as a process starts and again after a SIGKILL. If the count has not risen, and the node did not send
the signal, the kill came from outside and cannot make the version bad. Two on one machine still make it doubtful.

**That fix had a regression:** a build that earlyoom killed was no longer rolled back. The sender was the wrong question. Now a kill also counts if the available memory, less the process's
peak, is under a tenth of the host's. The peak that Linux reports is at least the node's own, which again errs toward the old verdict. A daemon that acts on a cgroup's pressure, while the host has room, still looks like an operator.

The host's count includes every cgroup's, so it needs no knowledge of how the node is confined. Its one error is toward the old verdict: if the kernel killed some other
program during the process's life, an outside kill counts as the kernel's. A node of v0.6.0 reports no outside kills, with the same effect.

**Tests.** `TestOnlyAKillNeitherForMemoryNorByTheNodeIsFromOutside` and `TestKillsFromOutsideRollNoBuildBack`. The first imitates the kernel's figures; no run used its killer or earlyoom.
