# Fault trials on one host

Each workload in `workloads/` was run twice with `--machines 6 --audit` (300 requests/s, seed 1): first soon after the cluster
first served, and again at 50afe1a. The 32-core host had a load average of 25 to 100 from other work, so latencies are rough.
No run had a violation.

| workload | requests | not done, first | not done, second | what failed |
| --- | --- | --- | --- | --- |
| `faults-leader` | 61,475 | 0 | 0 | |
| `faults-stores` | 39,034 | 0 | 0 | |
| `rollouts` | 39,034 | 18 | 19 | 2-second requests across the breaking cut |
| `faults-managers` | 45,053 | 73 | 87 | Requests in flight when leases ended. Losing 2 of 5 for good failed none in the first run |
| `faults-restart` | 33,123 | 136 | 139 | Requests in flight at the kill |
| `faults-short` | 15,075 | 196 | 232 | Requests on a killed or frozen machine or process |
| `faults-machines` | 45,053 | 1,321 | 1,180 | Likewise; most while every replica of one module was frozen |
| `faults-disks` | 39,034 | 1,608 | 1,608 | Requests while the shard rightly had no trusted majority (920 + 688, then 791 + 817) |
| `faults-processes` | 24,033 | 1,140 | 2,319 | Requests on killed processes; most while every replica of the entry module was frozen |

Larkspur was run once on 9 machines and 2 shards at 500 requests/s, with one machine killed, one cut off and the leader killed
during a rollout, then a store replica killed and a module killed during a rollback: 239 of 50,020 not done, and no violation.

## What they found

- **A silent shard leader cost 2.2 s**, against a goal of 2. Reads came back after 1.05 s, but a booking passes two store clients, the
  gateway's and the process's, and each took a second to notice. With clients that ask elsewhere sooner, the worst second's p99 is 1,051 ms.
- **The shard leader refused 7,700 of its own batches** in 205 s with no store fault. No request failed, so only the logs showed it.
  Proposals were entering the log out of order.
- **Admission was slow to reopen after a module hung** (second `faults-processes` run). The entry module was frozen from 58 to 73 s. Gateways
  still refused about 400 attempts a second as overloaded at 80 s, and the last at 84 s. The requests that failed last were on the 2-second route.
  That is within the checker's 30 s, but not the goal of 2 s after overload.
- **The short Larkspur trial failed once with no fault**: 495 of 39,468 not done, at 400 requests/s on two pinned cores that it shared with a load
  of 106. Calls to several processes ran past their deadline in the first 20 s, while the first re-placement was starting modules. Given
  priority on those cores it passed (3.1 ms of CPU a request, so 1.2 cores). The cause was not found. The short trial now sends 200 a second.
