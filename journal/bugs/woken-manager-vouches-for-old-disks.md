# A former leader of the managers woke, and vouched for old disks

- **Found by:** a model trying to break [the reminders](old-disks-lose-writes-unnoticed.md).
- **How it showed:** The leading manager's host was paused. A shard later returned with old disks, and that manager woke while the others were down. A confirmed record read as absent 165 times.
- **Cause:** A leader steps down only some ticks after a pause. Meanwhile its reminders were fresh, but named an old commit.
- **Fix:** Each round of reminders first proves, by a majority, that its sender still leads. It repeats only stopwatches that were read before that proof.
- **What failed:** The calls first shared that proof through a `sync.Once`. Simulated time stands still behind its mutex, so the store's simulation hung.
- **Cost:** Four more rounds of messages a second among the managers.
- **A hole, found by reading:** A leader's first reminder has no stopwatch, and took that of the last one. If it had lain in a socket, it replaced a later commit with its own. The server now keeps the later.
  A verdict on a server's doubt is also sent only after a new proof of the lead.
- **Tests:** `TestADeposedManagerVouchesForNoDisk`, and `TestAnUndatedReminderDoesNotUndoALaterOne`, which was seen to fail without the fix.
