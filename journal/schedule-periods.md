# The managers say since when a schedule has served

A schedule's record in the store says up to when its tasks have been sent. A runner that finds an old record cannot tell why it is old.
If the module or the shard was down, the last missed time must be sent. If the serving version lacked the schedule, it must not. One case showed each mistake.

| Option | Result |
| --- | --- |
| A version deletes the records of the schedules that it lacks. | Rejected. It cannot while the shard is down, and a new schedule still would not know its cut. |
| Each version signs the record, and a runner is told the version before its own. | Rejected. A missing signature still means either an outage or an absence. |
| A build describes its schedules, and the managers log a *period* for each at every cut. | Chosen. Only they see every cut. |

A period lasts while each serving version has the same hash of the schedule. It reaches the processes in their policy, with the version that it is for, since a process that a rollback adopts still has its former one.
The record names the period for which it was written. A runner that finds another one moves the record up to the period's cut, and never back.

- **Clocks.** A manager's clock dates the cut. A runner takes the earlier of that and the store's time, so a fast clock cannot put a schedule off. The manager takes the later of its clock and the last instant that it has had from a shard, which it refreshes as a deploy arrives. So a slow clock can begin a schedule early by about the length of the deploy.
- **Unknown pasts.** A build of v0.9.0 does not describe its schedules, and new managers may be given a restored store. The first period after either goes on from a record with the same text, as before.
- **Restores.** A period that began in the store's present generation cannot have been sent in an earlier one, so its first task is not held.
- **Removals.** A kind that loses its schedule gets a period with none, so that its runners send what was left. If the kind goes too, no runner is left to send or report that.

The cost is a hash in each scheduled method's description, and some 50 bytes for each schedule in the managers' state.
