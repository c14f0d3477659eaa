# The upgrade tied real store servers to a rehearsal

- **Found by:** a model testing the operator's tools.
- **How it showed:** A rehearsal that v0.7.0 had restored ran on while the real cluster was upgraded. Up to 4 of 12 real servers saved it as their cluster.
- **Cause:** A server of v0.7.0 remembers whichever managers polled it last. After its upgrade it had no cluster, and joined the first leader to answer.
- **Fix:** For its first 6 s, a server with no cluster deals only with the managers in its credential file.
- **Cost:** If the managers have left all those addresses, each server's upgrade takes 6 s longer.
- **Test:** `TestAnUpgradedServerPrefersTheManagersInItsFile`.
- **What cannot be told apart:** No listed manager leads for 6 s, and the remembered ones do. Either the managers have moved, or they are down beside such a rehearsal.
  v0.7.0 saved nothing that tells which, so the upgrade's steps say to stop the rehearsal.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
