# The rare failure of a restore test, and healing under load

A model tried to repeat the one failure of `TestLoseAShardAndRestoreTheStore`, in which requests were refused for overload before any fault, after a deploy of 16 s.
The test passed four times on a busy host, three of them on a single core. The slowest shared that core with eight busy processes, and its deploy took 7.8 s.
So the failure did not repeat, and starved cores are still only its presumed cause.

The outside check of healing ran once for 300 s, with seed 1, after [clients had become witnesses](bugs/old-disks-lose-writes-unnoticed.md).
Of its requests, 172,398 were done, 795 refused and 2,702 unknown. None was wrong, and every register was read back.
