# Loss of power on one host

**Problem.** Killing a process loses nothing that it wrote, so no scenario could catch a missing sync. The one trial with real loss of power
([fault-check](fault-check.md#real-machines)) needs separate machines. It also predates the shard leader's deferring of appends, after which the last commits are on exactly two disks.

| option | what it loses | cost |
| --- | --- | --- |
| ext4 on a loop device, shut down without a flush | The page cache. Any sync commits ext4's whole journal, so a missing sync of a directory mostly goes unseen | Needs real root, which no other scenario does. Not built |
| Pebble's crashable file system in memory | All that was not synced | Only inside one process, and only what goes through Pebble's interface: not binaries or certificates |
| **A FUSE file system in the test** (kept) | All that POSIX does not promise: bytes until their file is synced, names until their directory is | 250 lines on go-fuse. It mounts in the scenarios' user namespace. A sync takes no time |

A file is a list of pages that are copied on write, and a sync keeps the list. Every other loss of power lets a random half of the overwritten pages through, which tears a record.

**The order of a cut matters.** If the process died first, a reply sent ahead of its sync would be caught only within microseconds. So syncs stop taking effect 50 ms earlier, and hang.
Then the member's packets to other members are dropped, it is killed, and its disk is mounted afresh, without the kernel's caches. Clients do see their connections close.

## What it found

The first loss of power everywhere was the end of the cluster. Every replica came back, but no module started again: 6,488 of 7,325 requests were not done when we stopped it.
A manager synced each binary and the directory that holds it, but not `binaries/`, which names that directory. The logs name no cause; we read it from the code, and the scenario passed once
that was synced. We expect ext4 to hide this one, and the real machines did not show it.

Reading for the same mistake found renames with no sync of their directory: a member's certificate and its list of managers, and a backup that had been reported as written. Those can be lost on ext4 too,
for a few seconds. `internal/base/durable` now syncs them all, and new credential files. No scenario fails without these last ones.

## Can it fail?

The old `no-sync` patch skipped every sync of the log, so replicas refused to start and the checker had nothing to judge. So did our first new one, which synced only a file's first record:
a replica sees that an earlier file is shorter than the next one says. The present patch syncs a file as it begins and ends, so that only the log's tail is lost, as if the disk were old.
The shard scenario then reports 11,060 violations of the records, 4,636 of at-most-once, and 118 outcomes that flipped.
A shard has since learnt to notice such a loss, and stops before any client can. So the patch turns that off too, and only the clients' check can catch it.

**Limits.** It is one host with one clock, and no real disk, so it says nothing of a drive that lies about a flush. Unsynced names and appends are always lost, never kept out of order. PostgreSQL is not covered.

## Transactions on real machines

Six machines and two shards ran the atomic Larkspur at peak, at 727000c3. All three store hosts lost their power, and 30 s later they and every machine did.
No promise was broken in 207,815 requests, and all 41,484 records were read back. 4,534 requests were not done, the last of them 10 s after the second loss.
The clients fell behind meanwhile, so the run says nothing of speed. We did not count how many commits a follower confirmed.

The same faults struck [a build that answers before its sync](patches/sabotage/no-sync.patch) at the same time. The checker found 16,254 wrong records and 336 requests that ran twice.
