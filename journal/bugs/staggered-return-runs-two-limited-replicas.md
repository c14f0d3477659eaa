# A limited module started again while its first copy was leased

- **Found by:** a model checking a record of requests under faults.
- **How it showed:** While 12 of 16 machines returned from an outage, the machine of a `MaxReplicas(1)` module was cut off from the managers. Two copies worked
  and answered for 2.4 s.
- **Cause:** The planner dated an absent machine's lease from its own last step with that machine. It takes no step while most machines are missing, but leases
  are renewed meanwhile. Reading for the same mistake showed another: a copy that had been told to stop did not count once its machine fell silent.
- **Fix:** The planner is told how long ago each machine that is down was last heard. A copy that was stopping counts until that lease has ended, unless its
  node said that its processes had exited.
- **Cost:** A module whose machine dies as it is being drained is down for a lease.
- **Test:** `TestALeaseIsCountedFromWhenItsMachineWasLastHeard` and `TestACopyThatWasStoppingCountsUntilItsLeaseEnds`.
