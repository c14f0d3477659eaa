# The baseline

Tag `baseline`, commit `aa3dbe6ebaab3b82339928f117c7e401acba02f9`: the first commit at which the whole path ran.
Later versions are measured against it.

    go run ./cmd/trial workloads/larkspur.json --machines 12 --memory-scale 0.05

One run, on a 32-core AMD EPYC virtual machine, with TLS, 5 managers and one three-replica shard on one disk.
The full report is [runs/baseline.json](runs/baseline.json).

| | |
| --- | --- |
| requests, not done, broken promises | 1,652,228, 0, 0 |
| CPU a request, all servers | 1,824 µs |
| remote calls a request, a booking (last mix) | 2.55, 4.00 |
| booking p50, p99 over the whole run | 19.4 ms, 240 ms |
| module starts by phase | 145, 1, 0, 0, 0, 0, 37 |

| rollout | to the cut | to blue's exit | longest hold | booking p99 | worst second | the 20 s before |
| --- | --- | --- | --- | --- | --- | --- |
| same schema | 19.6 s | 21.7 s | 6.3 ms | 37.6 ms | 71.0 ms | 22.5 ms |
| convertible | 19.4 s | 21.6 s | 3.1 ms | 115 ms | 151 ms | 100 ms |

The counts are sound, but the latencies are not a fair measure of that commit: from about 125 s on, compilers and other
tests shared the host and its disk, and booking p50 went from 8 ms to over 100 ms with no change in the cluster. So every
speed comparison runs this tag again, alternately with the new code, on a quiet host.

The same commit collapsed on 20 real one-core machines at half of peak load: see [real-machines.md](real-machines.md).
