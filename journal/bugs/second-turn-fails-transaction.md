# A worker's second turn failed its transaction

- **Found by:** a model testing [the check for lost changes](checking-read-hides-shared-value.md). Two workers that shared eight debits under a lock failed 20 of 20 requests.
- **Cause:** A worker's first read counted against its second `Put`.
- **Fix:** It no longer does, if the worker has written on it, and has read again since the other's change.
- **Cost:** None.
- **Test:** `TestAGoroutineMayTakeASecondTurn` was seen to fail, and passed 20 runs with the race detector on a loaded host.
