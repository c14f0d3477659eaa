# A recovery can lose a binary

A deploy is logged once a majority of the managers hold its binary, and the others fetch it within 2 s. A manager that has restarted is
not trusted until it holds every binary that the log names. Each rule is right, and together they could stop a cluster for good.

The end-to-end test of `placewell recover` destroys two of three managers just after a deploy. In one run of four on two cores, the survivor had
the log entry and not yet the binary. The recovery worked, but the next manager to start waited for ever for a binary that nobody had. So
would every later one, until none was trusted. The test now deletes the survivor's copy, so that it takes this path every time.

- **Wait until all managers hold a binary.** One that is down would block deploys. Not built.
- **Drop the rule on trust.** Replacing disks one after another could then lose a binary with no majority ever lost. Not built.
- **Stop waiting when a majority says that it lacks the binary**, and have the leader fetch it from the nodes that run it. Chosen. A manager that
  does not answer is not counted, so an outage still makes a restarted one wait.

A build that is kept only for rollback is on no node, so that one stays lost.
