# killed-for-memory-is-called-good

**Found by** a model reading the manual's caveats, and then shown on real processes: a build whose processes get SIGKILL 7 s after
their first request "stands", with status 0. The program sent the signal itself; no run used the kernel's own killer.

**Cause.** Kills counted only once most machines had had two. One round within the 10 s watch, or any number on a module's few machines, counted for nothing.

**Fix.** After a kill the watch waits for the next, for 10 s or one and a half times as long as that one took to come. A second kill on any machine
makes the version doubtful. A single round is a remark. Two on most machines make it bad only within the watch's own length.

**Tried.** I first let kills in overtime make it bad too. The trial faults-processes, whose operator kills three modules in 7 s, then had a good build rolled back.

**Cost.** A deploy during which a process is killed takes 10 s longer or more. Two kills by an operator on one machine give status 3.

**Test.** `TestABuildThatKeepsBeingKilledIsNotCalledGood`. Memory that fills only after the watch is still left to the notice `release_regressed`.
