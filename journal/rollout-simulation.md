# Simulating leases and rollouts

**Problem.** The cut is safe only if bounds on several drifting clocks line up, across changes of leader. The bad cases
are windows of microseconds, which trials with real processes do not hit.

**Design.** `internal/manager/rollout/sim` drives the real `lease.Holder`, `lease.Grantor` and `rollout.Driver` from one seeded
event queue, and judges them against true time. The log is modelled by its contract, since Raft has its own simulation.
Three choices make it sharp: two clocks in three run at exactly 0.9 or 1.1; each gateway admits a request at the first and
last nanoseconds of each window; and some faults are aimed at the 300 ms before a cut.

**Can it fail?** `-mutants` rebuilds it over 23 one-line breakages, with `go test -overlay`, so the product has no hooks.
Twenty-two are in the product's code, and one removes the quorum round from the simulated leader. All are caught within
the first 200 seeds.

**What it found.** The first 2,000 seeds passed. Then one mutant, "closed before green opens", was caught only at seed
9205, and by a rule that had nothing to do with it. The unbroken code failed that seed too. A restore brought back the
backup's lease floor, so processes of a version that had been declared gone since the backup were leased again. A restore
now raises the floor above every earlier version. The mutant test now also requires the real code to pass the seed.

That fix showed that the mutant had never been caught: it survived 20,000 seeds. It needs a gateway that is idle when it
hears of the cut and takes a long request just before it, and the simulated gateways were never idle. With some quiet
gateways it is caught at seed 2.

**A million seeds** passed on commit `41d5b27`, after the fix and before the quiet gateways: 6,650,590 cuts, 7,926,896
leaders and 6.1 billion events, in 939 s on at most 8 cores of a busy host. With quiet gateways, 5,000 seeds have passed.

**What it does not cover.** The manager's wiring (`internal/manager`) is modelled, not run; it is tested with real
managers and scripted nodes. A clock's rate is constant for the life of a process. That a call reaches only its own version
is a property of connections, and the simulation checks only that the version is cut to and stays up.

**With recalls and standbys,** 50,000 seeds passed: 250,992 cuts, of which 13,441 were adoptions, and 384,456 leaders.
