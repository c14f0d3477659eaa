# A node that was process 1 reaped no orphans

In a container, each job that a handler's script left behind stayed a zombie. To reap every child in the node would take the exits of its own processes
from the supervisor. So process 1 runs the node as a child, and only reaps and passes on signals.

Test: `TestProcessOneReapsOrphansAndPassesOnSignals`.
