# A credential file that was corrected with host names did not count as corrected

- **Found by:** a model testing the operator's tools.
- **How it showed:** Everything was restored at new addresses. A node whose file listed the new managers by host name refused them as another cluster.
- **Cause:** The list was compared with the managers' own addresses as text.
- **Fix:** A list that has changed is also compared by the addresses that its names resolve to.
- **Cost:** Such a member looks the names up, for at most a second, each time that it meets other managers.
- **Test:** `TestAFileMayBeCorrectedWithHostNames`.
- **Notes:** An unchanged list whose names now lead to other managers is still no correction, since a rehearsal may run on hosts that the managers have left. The error says which file to delete.

The latest fix's test failed without it, and passed 20 times under the race detector beside a CPU load.
