# The rare failure of a restore test, and healing under load

A model tried to repeat the one failure of `TestLoseAShardAndRestoreTheStore`, in which requests were refused for overload before any fault, after a deploy of 16 s.
The test passed four times on a busy host, three of them on a single core. The slowest shared that core with eight busy processes, and its deploy took 7.8 s.
So the failure did not repeat, and starved cores are still only its presumed cause.
It later passed three more times on one core, beside 0, 20 and 45 busy processes. One of those deploys took 21 s, so slow cores alone do not explain the failure, whose logs are gone.

Two other tests that had failed once did fail again, with the race detector on one core beside ten busy processes.

| Test | Failed | Cause |
| --- | --- | --- |
| `TestPostgresCancelledWaitIsNotSuccess` | 1 of 2 | One write waits while the test restarts, promotes and copies a database, which outlasted the client's 10 s. The test now sends it once more if it ended as unknown before the shard had served again for 2 s. A first repair excused any error after 10 s, and a review found that too weak. |
| `TestConformance/embedded/limits` | 2 of 2 | With about a fifteenth of a core for three replicas, batches of the largest records took over their 2 s, and the client rightly ended with an unknown outcome. The test is unchanged. It took under 2.1 s in 8 runs at a load of 90 on twelve cores. |

The outside check of healing ran once for 300 s, with seed 1, after [clients had become witnesses](bugs/old-disks-lose-writes-unnoticed.md).
Of its requests, 172,398 were done, 795 refused and 2,702 unknown. None was wrong, and every register was read back.

`TestACopyOutlivesAChangeOfLeader` failed once on a starved host, where its copy began again. By reading, one slow dial to the former leader was enough for that, so a replica now dials three times.
That failure was not repeated, so the cause is presumed. A copy from a source that has fallen silent begins again two dials later.
