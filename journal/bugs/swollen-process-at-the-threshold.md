# A process that swelled by 400 MiB was not replaced

This is open. `TestSickProcessesAreReplaced` failed in a whole run of `.ci/faults`: it gave up waiting for the swollen process to be replaced. No promise was broken, and the members' logs were not kept.
In one more run, made to get those logs, the process was replaced after 22 s.

The first guess was that handing memory to a version in steps had hidden the growth. Nothing that we read in that change supports it.

The likely cause, from reading only, is that the test sits on the threshold. Its machines give modules 256 MiB, a process is replaced 144 MiB above that, and the module swells by exactly 400.
Calls in flight are each allowed 4 MiB that does not count, so the verdict depends on the load at the last collection. The test is unchanged until a failing run's figures confirm this.
