# An audit log, and narrow roles

**The problem.** A freeze, a drain, an export or a backup left no line anywhere. A pipeline, an autoscaler and a data warehouse each needed the admin's credential.

| Who writes the entry | Result |
| --- | --- |
| Each server, for each operation that it serves | Nobody can leave a line out. But an export is thousands of listings on every shard, a `replace` a dozen calls, and none says which command it belongs to. Stores and nodes would need a durable way to the managers. Not built. |
| The managers, who then sign a short certificate for that one command | It binds even a rewritten client. But a recovery has no managers to ask, so the admin's own certificate must still open everything. Not built. |
| The command gives its words to the leader, which adds the time and the credential's name | Chosen. It is one place in the command, so a new command is logged unless it is listed as a viewer's. The manual says that it does not bind a rewritten client. |

A command of v0.6.0 says nothing, so the managers log one entry for its connection. We first meant every command to wait for its entry. That would have
refused a backup exactly when the managers' disks are full, so a few commands are logged when they end.

Roles are enforced by lists of operations at each server, and an operation that is not listed is an admin's. A reader has no `record`: single reads bypass
the handlers for speed, and a check there would have been on every request's path.
