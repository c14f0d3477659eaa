# Managers that were restored twice shortened the backup

- **Found by:** a model testing backups.
- **How it showed:** The retention went from a minute to 30 days after the managers' backup. Everything was restored from files, and then the managers once more. All earlier instants were deleted.
  After one restore, a plain `backup start` cut the retention to a week.
- **Cause:** Only the managers and the shards knew the last order, and both had gone back. The shards then confirmed the plan that the first restored managers had given them.
- **Fix:** The target keeps each order's date and retention. Pruning, and `backup start` with no `--retention`, go by the latest if that is longer.
- **Cost:** One empty object for each order. `status` may show the shorter retention until the next `backup start`, while the longer one holds.
- **Rejected on paper:** To delete the confirmation would still have left the plain `backup start` to shorten the backup.
- **Test:** `TestManagersThatAreRestoredTwiceDoNotShortenTheRetention`, which failed without the fix, and passed 20 times under the race detector on busy cores.
- **The same mistake:** [They pruned a stopped backup](second-restore-prunes-stopped-backup.md).
