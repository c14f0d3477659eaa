# A server that had started itself again outlived its parent

- **Found by:** a model that reviewed the tests, from a suspicion that they left spare managers behind.
- **How it showed:** A test replaced a manager and then exited without its clean-up, as on a timeout or a panic. The replaced manager ran on, and every other server ended.
- **Cause:** Tests and trials ask Linux to kill each server when they end. Only a process's first thread holds that request. A server that is replaced, or whose shard is restored, calls `exec` from any thread, and only that thread is left.
- **Fix:** The server reads the signal as it starts, and asks for it again on the thread that calls `exec`. The only other `exec`, which limits a store server's arenas, already runs on the first thread.
- **Cost:** None.
- **Test:** `TestAServerThatStartsAgainStillEndsWithItsParent`. It failed without the fix, and passed 20 times beside a CPU load. The test that exits now leaves no process.
