# A copy of a running replica's files passed for a crash

- **Found by:** a model that [tested the crash marks](../check-crash-marks.md). A server started from a copy of its disk and `/dev/shm`, its witness had been cut off since the copy, and confirmed writes were lost.
- **Cause:** The mark was an ordinary file, so it went back with the disk.
- **Fix:** The mark [names its own inode and that inode's last change](../crash-marks.md#a-copy-of-the-file-is-no-mark), so a copy is empty.
- **Test:** `TestACopyOfTheFileHasNoValue`, which failed without the fix.
