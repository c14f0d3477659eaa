# Placement: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## When modules move

| Event | Response |
| --- | --- |
| The first traffic arrives. | Modules are regrouped after about 5 s, or up to 40 s if requests are few. |
| The mix of routes changes. | Routing shifts within seconds. Modules move if the mix lasts about 15 s. |
| A better layout is found. | It is adopted once the saving outweighs the cost of moving. |
| Requests fail for lack of CPU. | Modules move only if the new layout would save at least half of those requests. If it has a quarter more capacity, half of the machines change at a time. Otherwise a twentieth do. A new cluster's first regrouping, if it is large, is never held back by these rules. |
| A rollout is under way. | Nothing moves, except for repairs, drains, the first regrouping and a zone's loss, or while it waits for room in an overload. |
| A module crashes or grows. | It gets its own process, or the modules that share its machines move away. |
| A new version's module does not start on one machine. | If it has no other copy, it is tried elsewhere. The version is dropped once the module has failed on three machines, or on all that may run it. |
| A machine comes back without a label. | The modules that require the label do not start there, even if no other machine has it. |
| A machine can no longer fetch or run the binary. | It is drained of that version, if another machine can take its modules. |
| A machine slows down. | Its group gets less work within about 10 s. |
| A machine falls silent. | No module moves for 30 s, in case the machine returns, unless a module lost its last replica. |
| A zone falls silent. | The same for 10 minutes, unless some group is out of CPU. |
| Machines have come or gone, and a zone lacks its share of a group. | Machines of different zones exchange their groups. |
| A machine joins. | It runs a copy of the group that its zone most lacks, or else of the busiest. If it left under 10 minutes ago, it runs the group that it had. |

A move fails no request, except that it ends event streams and WebSockets, and makes the calls of a module with `MaxReplicas(1)` wait. A module starts in its new place first if there is memory, and stops only when its calls and their goroutines have ended. Regrouping most of
a busy fleet takes over a minute. The manager logs each decision as `placement`.

## What placement cannot do

- A module's size is the growth of the Go heap during `open`. Memory that `open` takes outside the heap is not counted.
- The planner makes room for memory that a module takes after `open` only if that memory can be traced to the module. Arguments and results that
  a module keeps cannot be traced, unless it has a process to itself.
- To make that room, the planner moves other modules away. It does not do so if a module with several replicas would be left with one, or if the
  new layout would need 25% more CPU for each request. The growing process is then replaced when it reaches its
  memory limit. The next version starts again from the sizes measured in `open`.
- A fleet with no spare memory cannot regroup until the next deploy.
- Calls from background work count toward a machine's CPU, but the planner does not group modules to make those calls local.
- The planner obeys `MaxReplicas` and `MaxShare` even if that loads the machines unevenly. A machine that is under half as fast as the average
  also stays busier than the rest.
- The runtime must open a module to learn its size. So a module that fits no machine is opened once before its deploy is refused. One that is
  over four times as large as in the last version can overfill its machine until it has been measured.
- To measure a method's CPU, the runtime occasionally locks one call of it to an operating-system thread. If that call waits on channels many
  thousands of times, it can take seconds. A program that uses `iter.Pull` is measured without that lock, and less exactly.

## A module with one replica

`MaxReplicas` counts copies that are starting, stopping, or on a silent machine with a lease, also after the leading manager changes. So a module with `MaxReplicas(1)`
moves only when its machine is drained or lost, and has no replica for as long as it takes to close and open. Calls to it wait meanwhile, each until its deadline. So do
calls to any module whose node restarts while it has no room elsewhere. They are refused after 3 to 5 s instead in these cases:

- The module fails to open, or has been gone for 5 minutes.
- The module could itself be waiting for the call. That is so, until the old replica has stopped, for any call that comes from its process or has passed through it. It is also so for background work, and for a call from a node that is exiting.

A transaction that calls such a module keeps its locks meanwhile, so it aborts once its 5 s are up.

A module with `MaxReplicas(1)` loses its memory once it has been started on another node, even one that took the same machine name. If the earlier node returns, its copy closes with no
lease, and the module opens afresh. The store refuses a write from its process that arrives after the lease has ended. Once a copy has closed, the calls and writes of goroutines that have the `ctx` of its `open` are refused.

The journal explains [the cost of a layout](../placement-search.md), [when to move](../placement-moves.md) and
[how calls choose machines](../steering.md).
