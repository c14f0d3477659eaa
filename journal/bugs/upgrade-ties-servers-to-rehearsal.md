# The upgrade tied real store servers to a rehearsal

- **Found by:** a model testing the operator's tools.
- **How it showed:** A rehearsal that v0.7.0 had restored ran on while the real cluster was upgraded. Up to 4 of 12 real servers saved it as their cluster.
- **Cause:** A server of v0.7.0 remembers whichever managers polled it last. After its upgrade it had no cluster, and joined the first leader to answer.
- **Fix:** For its first 6 s, a server with no cluster deals only with the managers in its credential file.
- **Cost:** If the managers have left all those addresses, each server's upgrade takes 6 s longer.
- **Second fix:** If its own managers had no leader for those 6 s, the server still joined the rehearsal. That was wrongly held to look just like managers that have moved. But those
  have the server in a group, and a rehearsal has not. So it joins only managers that its file leads to, or that seat it. It answers the other ones that it remembers, as v0.7.0 did.
  A spare whose managers have all moved thus joins them only when it gets a seat. A rehearsal of v0.7.0 could give it one, as it could before the upgrade.
- **Test:** `TestAnUpgradedServerPrefersTheManagersInItsFile` and `TestAnUpgradedServerJoinsRememberedManagersOnlyIfTheySeatIt`.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
On real processes, with the managers paused, 3 of 3 upgraded servers joined the rehearsal before it, and none after.
