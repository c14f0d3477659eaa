# A restarted shard waited for a process that its own node had paused

- **Found by:** a model testing [the wait for silent machines](old-disks-lose-writes-unnoticed.md). It was never released.
- **How it showed:** A deploy waited for room on a busy node, and the shard's servers restarted. The shard served after 31 s in place of 3.
- **Cause:** The node asked every process, and gives one that is starting as little as 3 ms a second.
- **Fix:** A process whose version awaits its cut is not asked, since it has answered no request.
- **Cost:** A node that has missed a cut leaves that version out until its next lease or orders. Such a process still shows its commits to the shard itself.
- **Test:** `TestAPanelWaitsForEveryProcessThatRuns` has an excused process that never answers. The supervisor's choice of whom to excuse has no test.
