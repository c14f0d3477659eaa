# Architecture: the details

The manual had these passages until `12396b90`, and now gives only what a user must know of them. They are not kept up to date.

## Choice of peer

The router (`route`) chooses a process for each remote call. Four mechanisms can change its choice.

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Liveness | A peer answers neither calls nor a ping | Calls avoid it, and its keys go to the next owner in rank. The manager drops its machine if it gets no answer either. | 200 ms; 2 s at the manager |
| Backlog | A peer has clearly more of a route's calls in flight than usual | Calls without a key go to another replica. | Each call |
| Key heat | A key's share of a module's calls | Gives a hot key more owners. | The last few hundred calls |
| Diversion (`agent/stall`) | One replica's calls hang or all fail, while the others' do not | Other replicas take that method's calls. | 1 to 5 s |

## Balancing

The balancer and the planner both read the machines' CPU. The balancer evens out the machines of one shape, and the planner divides the work
between shapes.

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Balancer (`route`) | A machine's CPU use, against the mean of its shape | Changes the machine's share of calls and keys. It also takes the calls off a machine that loses packets. | Each report; 2 to 4 s for a saturated machine |
| Evacuation (`manager/evacuation`) | A zone is drained, loses packets or has just come back | Withholds its calls, keys and clients, and gives them back gradually. | 2 s; back over 20 s |
| Machine speeds (`manager/planner`) | The work that a machine does for each second of CPU | Sends less work to a shape whose machines are slow. | About 10 s |
| Layout (`manager/planner`) | The CPU that another layout would save under the measured traffic | Moves modules. | 15 s to minutes |

## Background budget

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Budget (`node/supervisor/budget`) | The machine's spare CPU, discounted when requests queue | Pauses the fetching and starting of versions, and the filling of the memory reserve. A process asks it for each step of memory that it takes or frees, and starts in the kernel's idle class. | Sampled every 200 ms |

Two local rules also react to load, outside this budget (`transport/batchpoll`). A process with light work on two cores keeps
[a single processor](../single-processor.md), and one on busy shared cores polls its sockets in rounds. See
what Placewell does to a host.

## Health

Replicas have one health verdict, and processes have none yet. Three detectors watch processes, and the judge watches versions by its own rules. `manager/replace` makes
the restarts take turns.

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Stalls (`agent/stall`) | Calls that outlast their route's `Timeout` | Replaces the process. | The `Timeout` plus 2 s |
| Growth (`agent/growth`) | Memory that a process has kept since its modules opened | Makes room, or replaces the process. | Checked every second |
| Crashes (`manager/planner/blame`) | Crashes whose stacks name one module | Gives the module its own process. | 2 minutes |
| Replicas (`replica/consensus`) | A replica's lag in time, its disk, and whether its group commits | Gives one verdict, which every report uses. | 2 s |
| Judge (`manager/judge`) | A new version's results, against the old version's | Rolls the version back. | 10 to 60 s |

## Pacing in the store

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Batches (`store`, `replica`) | The rate of batches | Makes a batch wait for more operations. After a quiet spell, eight need not wait. | Up to 1 ms |
| Rests (`base/pace`) | The time that a scan, a compaction or other background work has just taken | Makes that work rest in proportion. | Each step of the work |
| Governor (`base/pace`) | The p99 of the commits that carry requests, against its usual figure | Slows moves, sweeps and expiry. | Each batch; back to full speed after 5 s without a slow commit |

## Placing the groups' members

| Mechanism | Signal | Action | Time scale |
| --- | --- | --- | --- |
| Leads (`manager/leads`) | The load of each store server's host, the delay of its link, and whether its zone is drained or lossy | Moves a shard's leadership to a replica with more CPU to spare. | Measured every second; moves in 5 to 20 s |
| Healing (`manager/heal`) | A member that neither its leader nor the managers hear, or a group that one zone's loss would stop | Gives its seat to a spare, two copies at a time. | Polled every second; acts after 3 to 9 minutes |
