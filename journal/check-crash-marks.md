# A check of the marks by which a crashed replica counts

A model that wrote none of [that change](crash-marks.md) read it, and tried it on real processes: three zones, each with a manager, a store server and a node. A client added to one counter, and
every answer had to be above the last. A cut was a frozen process whose port reset every connection. Each variant ran once, on a busy host.

| variant | result |
| --- | --- |
| With a zone down, a store server and a manager crash 20 times, under a second apart | A write 0.7 s after the last start |
| The two survivors of each group crash in turn, four times | Writes after 1.1 to 12 s |
| They crash at once | 13 s |
| One crashes as the zone dies | 11 s |
| Every process crashes as the zone dies | 21 s: the heirs' wait, and then the shard's for the dead node |
| A host reboots cleanly while the zone is down | 2.3 s |
| A volume is used on another host, and returns old beside its first mark | It does not count, and nothing is lost |
| Crashes and an upgrade beside a witness of v0.8.0, with a zone down | 1.0 to 2.3 s |
| One crashes as the zone dies, and again 9 s later | **No service.** The second heir found the tokens expired. This has been fixed |
| A host reboots cleanly, and another member dies meanwhile | **No service.** v0.8.0 served after 0.4 s if the third member died, and not if the second did. This cost was kept |
| The disk and `/dev/shm` of a running server are copied, and a new process later starts from them | **Confirmed writes were lost,** with one old host. See below |

**The copy of a running server.** The third member was cut off at the copy, so the mark had a token of the second alone. The second was then cut off, and the first and third confirmed writes. The copy and the second
later elected a leader, and overwrote the third's log. The managers' mark stopped the shard. v0.8.0 would have kept that process suspect, since it had restarted.

A witness that is cut off just at the copy sees the same as after a crash, so no rule can end this while a crash counts. But any copy from the whole of a silence would have done. A witness now refuses a mark from before its
last renewal, and the assumption on snapshots covers a server that is restarted from one.

**A wrong guess.** The first run of that variant passed, because a frozen process still receives what is sent to it, and had the writes when it woke.

## The assumption that no running majority is named as lost

[The argument](lost-majority-that-runs.md) holds for the managers, and no rule was found. For a shard, clients could refuse a server whose generation is below the one in their orders. That would matter only if one address led to two hosts.
It was argued and not run, and that entry now lists it.

## The replaced tests

They are as strict as before. `Member.Kill` removes the mark, so the tests that imitate a dead host with it test what they did. The simulation excuses a recovery's wait for tokens for up to 12.5 minutes, and so could not show
a wait that is longer than it should be. Scripted cases cover the short wait. The 15,000 and 60,000 runs of the simulations were not repeated.
