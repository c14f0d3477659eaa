# Guarantees: the details

The manual had these passages until `16730cbc`, and now gives only what a user must know of them. They are not kept up to date.

## What they assume

- Clocks run within 10% of the true rate. A restore or `recover` also needs the managers' date to be about right.
- `fsync` is honest. PostgreSQL has a synchronous standby.
- **Most of a group's disks keep what they have synced.** A group is the managers, an embedded shard's servers, or a PostgreSQL primary with its synchronous standbys. Old disks look just like those of
  a power cut, after which the group must serve. So whoever takes most of a shard's disks back, by snapshots of disks or of memory, runs `shard resume`.
  A PostgreSQL standby that is started in the primary's place, under its name and with no promotion, [is such an old disk](../postgres-standbys.md#a-standby-that-is-started-under-the-primarys-name).

  If nobody does, the shard still stops in nearly every case. The managers know of all but about the last second's commits, or the last few seconds' if they cannot reach the shard, as long as they have a leader and room on their disks.
  Each gateway, process and PostgreSQL store server that still runs knows of those that it was told of.
  A loss of only the later commits goes unnoticed if all who were told of it have died. If they are only paused or cut off, the shard serves without it after one lease, and stops when one of them returns.
  To notice every such loss, the managers would have to log each commit before it is confirmed, which [adds a round to every write](../silent-machines.md).
- If the hosts of a majority reboot at once, every member returns. That group serves only then.
- An operator never names a running majority as lost. The members that you give to `recover`, or replace by a restore, must be stopped for good. A survivor
  [cannot tell](../lost-majority-that-runs.md) dead members from members that are cut off, so both sides would serve. `recover` refuses while a named member answers.
- No virtual machine is resumed from a snapshot of its memory in which its manager or store server ran, even if that server is then restarted. Its peers may be unable to tell that
  from a pause or a crash. A copy of its disks or files is safe, even with `/dev/shm`, and so is a snapshot that is taken while the server is not running.
  A node that is resumed from a snapshot of its memory may serve until the leading manager next reaches it.
- `placewell shard vouch` is true when you give it.
- A client notices a chunked response that lacks its last chunk. The `fetch` of Node 20.20, 22.22, 24.16, 25.8 and 26.1 does not after `Connection: close`, which nginx says while it reloads or stops.
  That is [a bug of Node's](../bugs/proxys-own-close-hides-broken-stream.md), which 26.2 has fixed.
- Credential files stay secret. Modules trust one another, run as the node's user, and are not sandboxed.

## What faults still cost

- Calls that were sent to a frozen machine wait for some seconds. Latency rises briefly when it wakes.
- The records that a transaction had locked when its process or gateway died stay locked for up to about 6 s.
- A shard whose servers restart together waits up to a lease for machines that fell silent with them.
- A gateway that is cut off from the cluster, but not from its clients, fails their requests until its lease ends.
- After a partition heals, connections resume late, because TCP has lengthened its time between retransmissions. The backlog of requests can then
  be refused as overload. On a fleet with no CPU to spare, that can last for over 10 s.
- A fleet recovers from an overload only if its machines have the CPU to refuse the excess requests. HTTP/1 clients that time
  out and reconnect make each refusal cost more. If they send nearly as many requests as a machine can refuse, the fleet may not recover until
  the load falls, and machines can lose their leases. That is a known issue.
- If the managers lose their majority just before a cut, requests wait from the cut until there is a leader.
