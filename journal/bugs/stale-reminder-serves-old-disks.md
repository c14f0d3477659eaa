# One server's stale reminder let a shard serve old disks

- **Found by:** a model testing upgrades and operators' procedures.
- **How it showed:** One server was paused, and the other two later returned with snapshots from that time. Until the managers had a leader again, the shard read confirmed records as absent.
- **Cause:** A reminder never grew stale, and the server that woke lent its own to the others.
- **Fix:** A reminder repeats the clock reading from the server's last reply, so its age is known even if it lay in a socket. A server that has not read the rows for 2 s needs one
  that is no older than that. A borrowed one keeps its age.
- **Cost:** While the managers have no leader, a shard that changes its own, or whose database restarts, waits for them.
- **A wrong turn:** The first fix asked for a fresh reminder only in a new term. But a leader that was paused can go on in its own term, if the others' disks are from that.
- **Tests:** `TestAStaleReminderDoesNotVouchForOldDisks` and `TestALeaderThatWasPausedNeedsANewReminder`. The tests' stand-in for the managers now goes on reminding, as they do.

The fix was taken out to see a test fail, and the tests were run 20 times with the race detector on a busy host.
