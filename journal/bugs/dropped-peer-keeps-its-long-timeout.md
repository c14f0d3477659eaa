# A call that was sent just before its peer was dropped waited 8 s, and not 3

- **Found by:** The trial of `faults-short.json` in `.ci/run`, on a host whose cores other work shared. It reported 26 violations of "a machine fails only what touches it".
- **How it showed:** A partition and a pause struck both machines that ran `prices`. Requests waited about 2 s for a new replica, whose first calls went to the paused machine,
  over a connection that had been idle. The manager's word to drop that machine came 0.1 s later. Other machines then ended their calls to it, but these waited for 8 s.
  The oldest requests reached their own timeout of 10 s first, and so named no struck machine.
- **Cause:** The router shortened the wait only for a connection that it already suspected, which takes 0.5 s of silence with a call under way.
- **Fix:** It shortens the wait for every peer that is dropped, until that is next heard. Healthy peers are dropped in every move, and their later stalls still get 8 s.
- **Wrong guess:** That a starved host was the whole cause, since the median was 348 ms before any fault. It probably made the wait for the new replica longer.
- **Test:** `TestOnlyASilenceInWhichThePeerIsDroppedIsCutShort`, in simulated time. The call took 8.0 s before the fix. The trial's failure was not reproduced, since its placement depends on measured costs.
