# Old volumes serve if they are mounted at another path

- **Found by:** a tester, which is a model, on real processes. A shard's servers were given old copies as another `--dir`, with no reboot, and 20 of 20 confirmed records read as absent.
- **Cause:** The last commit in the host's memory was named by the directory, so another path found none.
- **Fix:** The server also keeps it [under its cluster and address alone](../old-disks-and-old-majorities.md#the-hosts-are-witnesses).
- **Test:** `TestOldDisksDoNotServeAtAnotherPath`.
