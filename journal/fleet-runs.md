# One command for a run on separate hosts

## The problem

Runs on real machines were put together by hand. The conductor caused no faults, so the largest run's 4,825 failures were called violations, and the
check that knew of the faults ran out of time. Four reports were lost because the hosts were released first. Clients ran out of sockets, which voided
every run from 162,500 requests/s up. A script that replaced some of this ran one member on each host, and still caused no faults.

## Who strikes

| option | outcome |
| --- | --- |
| The first host runs commands on the others | Rejected. Test hosts may have no remote shell, and a trial should not bring one |
| Each host draws the victims from the seed | Rejected. A leader is known only at the time, and the draw avoids members that a fault holds, so a heal that races a strike would split the hosts |
| Each host has the workload and the same injector, and is told only each event's victims | Kept. Members elsewhere are inert, so one injector serves a single host, the rig and a fleet |

A fault's record starts before any host strikes, and a cut-off only when all have said that they did. So no host needs a good clock for either.

## Cutting off one of several members with one address

| option | outcome |
| --- | --- |
| A network namespace for each member | Not built. It needs address translation or more addresses, and every healthy packet would pay |
| A cgroup for each member | Not built. Hosts' own tooling may rely on the cgroup that a program starts in |
| Listening ports alone | Misses every connection that the member dialled |
| A group ID for each member, matched as packets leave, and a set of the ports that they left from | Kept. Nothing is installed until the fault |

It has two flaws. The first packet to arrive on a quiet dialled connection gets through. And the sender's kernel notices a drop on the way out, so TCP
retries sooner or later than after a real loss. A member with an address of its own has neither flaw, since every host then drops its packets as they arrive.
Failures are now traced by address and port, or a struck node would excuse its three neighbours.

## A slow machine

Stopping and continuing a member's processes leaves the kernel's work on its packets at full speed, and that is half of a small machine's load. So where a member has
cores of its own, a real-time thread takes 2 ms of every 3 on each. On the rig, a machine that was 35% busy then read 84 to 100%. Signals remain for members that share cores.

## A fault's tail

A request that a frozen machine's own gateway took is beyond the runtime's help, and on 20 machines those are 5% of all, which is more than a p99 can hide. Keeping latency
by gateway would be 600 times the evidence. So clients learn of faults as they strike, and keep two histograms for each 100 ms near one. The report gives the p99 with and without.

A request that hangs in a sick module names only its first callee when it times out. In a deadlock on one machine, 117 of 139 failures named no struck machine.
So a sickness is traced by route instead: a module that blocks or deadlocks may fail only the routes that reach it.

## The checker at full size

`go test ./internal/trial/check -run xxx -bench Fleet -timeout 0` checks 250,000 requests/s for 300 s on 30 clients: 75 million requests, and 19 million operations on
940,000 records. A client spends 4.2 µs on a request (8.0 on a loaded host), and hands in 12 MiB. These are single runs on a shared host.

| the first host's merge and verdict | seconds | MiB |
| --- | --- | --- |
| as it was, on one core | 95 | 4,773 |
| decoding on three cores | 50 and 60 | 3,168 |
| and reading each file whole before decoding it | 14 | 3,217 |

We guessed that sorting the hot keys' operations was the cost. That takes under a second. The streaming decoder scanned all that it had after each read, which was 79% of the time.

Adding 24 shards one after another took 44 s on three cores, with every other host idle. All but the first are now added while the first build starts.

## Sockets

A client now counts its sockets against its limit of descriptors, and a request waits for one. The limit is reached only if the cluster holds that many requests, so the wait
counts as latency. Counting it as the generator's lag would void each overloaded run, which are the ones to learn from.
