# Waiting scans blocked a process's other table operations

- **Found by:** a model testing the unreleased code.
- **How it showed:** After a burst of 900 scans, a `Get` from another route took 10 s.
- **Cause:** A scan waits for its turn at the shard while it holds one of its client's 512 places there.
- **Fix:** A client asks for at most 32 pages at once. The other scans wait in the client.
- **Cost:** Scans that wait for a shard that is down can hold up those of other shards.
- **Test:** `TestWaitingScansLeaveRoomForOtherOperations`.
