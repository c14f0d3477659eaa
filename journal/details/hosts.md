# Hosts: the details

The manual had these passages until `16730cbc`, and now gives only what a user must know of them. They are not kept up to date.

## What Placewell does to a host

Placewell does these things by itself, and you may see them in your monitoring.

| What you may see | When and why |
| --- | --- |
| Your program's processes are stopped (state `T` in `ps`). | The node sends SIGSTOP and SIGCONT to a version that is starting, to keep it within the rollout's CPU budget. It pauses only processes that serve no requests, and also puts those in the idle class (`IDL` in `ps -c`). |
| A process has an `oom_score_adj` of 1000. | It belongs to a version that is starting, or to the standby. If memory runs out, the kernel should kill it before a process that serves. |
| `GOMAXPROCS` is 1 on a machine with two cores. | The process makes over about 400 socket reads a second, but uses under about half a core, and waking a spare processor for each message would only waste CPU. It takes the other back within 200 ms when its load rises, or when computations hold its messages up by over 4 ms for over 0.5% of the time. A computation or a pool that was sized by `GOMAXPROCS` meanwhile still has one worker. |
| Median latency rises a little on busy cores, and `GOMAXPROCS` falls. | A process that makes over about 1,000 socket reads a second on nearly full shared cores polls its sockets in rounds, 0.4 to 1 ms apart. That saves context switches, and a message waits half a round on average. It never happens on a single core. |
| Connections to the public port take seconds, or time out. | A saturated gateway ignores most new connections with a socket filter, so that it can serve those that are open. |
| A container has two `placewell` processes. | A node that is process 1 runs itself as a child, passes signals on to it, and reaps orphans. |
| A node's resident size is as large as your program's. | It holds the memory reserve. |
| Your program uses transparent huge pages. | Its heap is over 128 MiB. `GODEBUG=disablethp=1` on the node turns this off. |
| Connections that also use datagrams run Reno, though the host's default is BBR. | They carry calls in short bursts, with which BBR overruns a slow link. Any other default stands, and binaries and backups keep BBR. |
| Writes to a store's log bypass the page cache. | The log is written with `O_DIRECT` where the file system allows it, which shortens each durable write. |
| There are small files in `/dev/shm/placewell-UID`. | Each manager and store server keeps a mark there, by which it counts again after a crash. Marks that are no longer in use are removed once a user has 1,024, which take 4 MiB. A server that cannot write there says so in its log, and then treats a crash as a reboot. |

## Logs and stored binaries

A server goes on if the reader of its standard error exits or stalls. It waits 200 ms for a line, and then queues up to 4 MiB. Further lines
are dropped, and the log says how many once it moves again.

Managers and nodes hash a stored binary again when they start and when they pass it on, and a node does so before it restarts a process. A
damaged copy is deleted and fetched again.
