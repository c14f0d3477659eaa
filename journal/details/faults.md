# Faults that the runtime handles: the details

The manual had these passages until `dfa52ece`, and now gives only what a user must know of them. They are not kept up to date.

## Calls that hang

Each process watches its own methods and handlers. Their calls have *stalled* when none has finished for at least a second, and for much longer
than usual. Time spent waiting for other calls, tables or clients does not count, so callers of a hung module are not blamed. A call has *leaked*
when it outlasts its route's `Timeout` by 2 s. Calls from background work or without a deadline never leak, so give a `Job` a heartbeat.

| A method's calls | What the runtime does |
| --- | --- |
| Stall in one replica, and at least half of the others are well. | The others get its calls. The process is replaced once its calls leak. |
| Stall in the others too, as when a dependency hangs. | It reports that. If calls leak, and none finishes for the route's `Timeout` and two more minutes, it replaces each process once, which clears a deadlock. To do so at once, run `deploy --again`. |
| Stall in the module's only replica. | It replaces the process once. |
| Spin on the CPU. | The process gets no work, and is replaced once its calls leak. This happens to at most a quarter of a module's replicas, or to one of two or three. |
| Leak until 256 are running in one process. | The process is replaced, even if other calls finish. |

A process refuses the method's calls in two cases. One whose calls spin does so for about 2 s while the managers decide, if there is another replica. One that has a module with
`MaxReplicas(1)` does so after the two minutes of a shared stall, so that new calls do not keep that module down while the process exits.

Before it is replaced, the process logs its goroutines, with the commonest stack last. Read them with `placewell logs --lines 1000`.

## Calls that all fail

If one replica fails every call of a method or route while the others succeed, its calls go to the others. A broken database connection is a typical cause. The process is not
restarted. It takes one call in each route every 5 s as a test, and takes them all again when one succeeds. A replica that fails only some of its calls keeps them all.

An error, a panic and a 5xx answer all count as failures, unless they follow the failure of a call that the method made. Calls move only if all of these hold:

- At least ten have failed in a row, over at least a second.
- At least half of the other replicas that the process asks mostly succeed, or are idle. One whose calls are all still waiting counts as neither.
- For calls with a key, at least four different keys have failed there, and none has succeeded.

If the calls then fail at the other replicas too, their inputs are to blame. They return to the first replica, and stay for 30 s. That time doubles with each
return, up to 10 minutes.

## A module that crashes

A panic on a module's own goroutine, a fatal error or `os.Exit` ends the whole process, which restarts within 400 ms. A module that keeps doing so gets a process of its
own until the next deploy. Calls to it are then remote, which costs CPU. On a machine with no spare memory, a module is not served while it changes process.

| The crashes' stack traces | What the runtime does |
| --- | --- |
| Name one module. | It isolates that module after three crashes in two minutes, or one for every 20 replicas if that is more. |
| Name none, and half the replicas have crashed. | It runs the suspects in processes of their own, six at a time, until it sees which one crashes. In the first 20 s of each round, it ignores one crash of each shared process, since a suspect may have left a timer there. |

A kill by a signal, or for lack of memory, is blamed on no module.

## A module that grows

Raise `--module-memory-mib` if your program needs more memory than it is allowed.

| Memory | What the runtime does |
| --- | --- |
| Modules have kept 32 MiB or more since `open`. | `status` shows it. |
| The heap profile traces that much to one module. | The other modules on its machines may move away to make room. |
| A version exceeds `--module-memory-mib` by 144 MiB or 9%, whichever is more. | Its process is replaced. That may come up to 8 MiB early. |

A rise of under 5% counts only after two garbage collections, which take an idle process up to four minutes. Calls that are within their `Timeout` are each allowed 4 MiB
that does not count, until their number has become the process's usual load. That takes about 20 s for a hundred calls, and minutes for a thousand.

## Replacing a process

The runtime replaces only one of a module's replicas at a time, or 5% if that is more, and goes on to the next once the new process serves. A
replaced process takes no new calls, and no request is killed before its route's `Timeout`. If it is still busy after 2 s, its successor starts
beside it, once any module with `MaxReplicas` has finished its own work and closed. The successor waits for the old process to exit instead if a rollout is under way, or if an earlier
process is still finishing. A module with one replica is unavailable until the successor serves.

If the fault returns within three minutes, the next restart waits 10 s, doubling to 10 minutes. Once the fault has returned in two processes,
that pause applies to the whole fleet. There is no pause for a process whose memory is still growing, since the kernel would kill it. If it grows
by half while it waits for its turn, it is replaced at once.

## A slow or dead machine

| The machine | What the runtime does |
| --- | --- |
| Stops answering (is *silent*) | New calls avoid it after about 200 ms. The manager drops it from the routing if it does not answer the manager within 2 s either. |
| Has calls piling up | Calls without a key go to other replicas. |
| Is saturated | Calls and keys leave it within 2 to 4 s, if other machines have room. |
| Loses over 0.5% of its packets, and over four times as many as the median machine | The same. |
| Comes back | It gets its work back gradually. |

Calls that were already sent to a silent machine wait for up to 8 s, or 3 s once the manager has dropped it, and then end as unknown.

A module's last replicas stay in the routing until another serves. So a machine that has lost only the managers answers for that module until its
lease ends, and a refusal names the replicas that do not answer.

A module with `MaxReplicas` may move while its machine has no lease. So when that machine returns, the module's process waits to hear from the leading manager. If the
module has moved, the old replica closes before the process works again, and the process is restarted if that takes over 5 s.

A dead machine stays listed as `expired` until it returns, or until you run `placewell remove MACHINE`, which also
revokes it. Once its lease has ended, a dead machine delays no rollout, but it keeps
`OlderVersionsGone` false for later versions. A machine that was stopped with SIGTERM, or went down
while drained, leaves the list by itself if it had said that its last process had exited. A drained one is still drained if it returns.

## A node or process that is killed

If a node is killed, its processes lose their lease, and have 2 s to close their modules. If the program has a module with `MaxReplicas`, a node that
starts meanwhile waits for them to exit, for at most 5 s. Until they have exited, `OlderVersionsGone` does not become true, and the machine does
not count as drained. The new node knows of them by the files `processes-*` in its `--dir`.

When a process exits, for any reason, the node kills the programs that it started and that are still in its process group. A process
whose node has gone does so itself, unless it crashes first.

## A machine that others cannot call

Every 5 s, each node asks up to three others to call it back on one of its processes' ports. If none can in three tries running, `status` shows the machine
as `unreachable`, with the address that was dialled and the error. That takes about 5 s if connections are refused, and 15 s if packets are dropped.
The usual causes are a host name that only the host can resolve, ports that are not published, and no IP family in common.

Its modules move to other machines, `await` waits for it, and `drain` does not count it as a place for modules. Its gateway keeps serving, and fails its
health check if it cannot call the other machines either. The machine gets work again as soon as one call succeeds.
If every machine is unreachable, all keep their modules. A machine that only some of the others can call is not reported.

## A partly broken network

A node that cannot reach the leading manager reaches it through a follower within 2 to 6 s, and keeps serving. If that happens just before a cut,
its gateway holds requests meanwhile. Your commands take the same path, except those that contact nodes or stores, such as `logs` and
`backup store`. If most machines need a follower, the leader hands its role to another manager, at most once in 10 minutes.

A leader whose inbound link is congested hands its role over too, before leases end. It does so, at most once a minute, when it hears the other
managers over 100 ms late and a quarter of the machines have missed a renewal. After 4 s of that lateness, one such machine is enough,
unless a manager has handed over in the last 10 minutes.

A shard's followers forward operations in the same way after about 0.5 s, at the cost of a round trip. If most operations have to be forwarded,
the shard's leader hands its role to another server, at most once a minute. A shard replaces a frozen leader, or one whose disk stalls, in under
a second. Stalls of up to 200 ms cause no election.
