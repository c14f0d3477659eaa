# The checker

## The problem

The checker must judge 250,000 requests/s for two minutes, seen by 30 client hosts on 30 clocks, when little can be copied
back from them. One key takes 6.5% of the traffic, so one counter has about half a million operations. And it must be able to fail.

## Linearizability: search or sort

| operations on one key, about 50 overlapping, 1% unseen | porcupine's search | sort by result |
| --- | --- | --- |
| 200 | 142 ms | 0.045 ms |
| 2,000 | gave up after 10 s | 0.67 ms |
| 2,000,000 | not run | 709 ms |

(`go test -bench HotKey ./internal/trial/counter`, on a busy shared host.) A counter's results name their own order, so only the
adds whose result nobody saw need choosing: each gap in the counts must be given one that overlaps it.

The first version gave a gap the unseen add that could take effect soonest, with a comment saying that no other choice leaves more
for later gaps. That was wrong. A test that compares verdicts with porcupine on 20,000 small spoiled histories found, at seed 1618,
a linearizable history that it rejected: it had spent a long-lived add where a short-lived one, starting a little later, would have
done. Both bounds of the gaps only rise, so earliest deadline first is exact. All 20,000 verdicts now agree. The search stays as that test.

## What to keep

A JSON history of that run has 30 million lines. Digests, replays and records by ID concern one request, so its client checks them as it
ends and forgets it. What is left is small, except for operations by key. "No going back" needs only two times for each version and host.

`BenchmarkFleet` feeds the checker that run, made up: 6.1 µs a request on the client, 4.9 MiB of evidence a host, 33 s and
1,600 MiB to merge and judge on two cores of a busy host. Thirty hosts make 146 MiB, too much to copy back. I had planned to
shuffle records between the hosts, but one host can plainly hold them all, so they are sent to the conductor and only the report leaves.
The local trial uses the same path with one host.

## Breaking the runtime on purpose

Each patch in `patches/sabotage/` was applied alone, and run once with `workloads/faults-short.json --machines 6 --audit`.

| patch | what it breaks | violations |
| --- | --- | --- |
| `stale-binary` | A third of the new version's processes run the old binary | one version 35,011 |
| `late-cut` | Each gateway cuts up to 300 ms late | no going back 1 (counted once for a pair of versions) |
| `resend-unknown` | The router resends a call whose outcome is unknown | at most once 173, records 42, one version 5 |
| `keys-per-gateway` | Each gateway has its own ledger keys | at most once 16,077, records 2,154, one version 549 |
| `unknown-as-refused` | The gateway calls an unknown outcome a refusal | at most once 66, records 13, one version 3 |
| `long-lease` | A node doubles its lease | a cut-off machine stops 670, no going back 1 |
| `lost-swap` | One lost compare-and-swap in ten is taken as won | records 86 |
| `answer-not-kept` | One answer in a hundred is not stored | outcomes never flip 7 |

`.ci/sabotage` now repeats this. When we wrote it, four patches no longer applied. Brought up to date, all eight were caught again, and so was [`no-sync`](power-loss.md#can-it-fail).
A second run of `late-cut` passed. Its delays are random, and that workload has one cut, with four gateways up; no history was kept, so we do not know that any request went back.
It ran `rollouts.json` for a while, which is easier. It is back on the one cut, and was caught in 3 runs of 3.
The two `countdown` patches break what a follower tells a gateway, and [the audit catches them](changed-tests.md#weak-checks).

My first `late-cut` passed. It delayed only the grants that arrive before the cut. Reading the holder again, a grant that arrives
after the cut opens the new version at once, so that patch probably broke nothing; I did not keep its history to confirm it.
The committed one delays every grant. `keys-per-gateway` and `answer-not-kept` need a second attempt at a key, which ordinary
clients make only in a fault: that is why an audit races and replays a sample.

## Limits

- A failure is excused by any fault from its start until 30 s after it heals, whichever machine it struck. The report's `faults[]`
  shows how many requests each fault cost. `--strict` narrows this; see [fault-check.md](fault-check.md).
- An audit proves that no (ID, path) ran twice and that the count of runs is right. It does not compare each path with the expected one; the digest does.
- `old_disk` copies a stopped process's files, so it has everything that was written, synced or not. [Other scenarios](power-loss.md) lose unsynced writes.
