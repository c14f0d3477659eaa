# Simulating recoveries and restores

An outside check of a65e469 lost writes after `recover`, and records after a restore. Our trials never ran those procedures, and our simulations each drive one pure
package. The faults lay between packages: a revision in the shard and a cache in the table, a map in the managers and a map in the shards.

## What to simulate

| design | |
| --- | --- |
| A pure event loop over `shard.Batch`, with a model of the mover and the managers | Not built. It would replay exactly, but the mover, `kv.Client` and the managers' handling of the map are goroutines, and they were the suspects. A model of them would have had our beliefs in it |
| Real processes | That is `e2e/scenario`. It cannot try hundreds of timings of one procedure |
| **Kept:** `manager.Run`, `store.Run` and `admin.Client` in a `testing/synctest` bubble | The product needed one seam, `rpc.Dialer.Network`. A run covers 15 to 60 simulated seconds in 2 to 3 s of CPU, with TLS and Pebble. A seed does not fix the scheduler, but the failing seeds that we ran again mostly failed again |

What got in the way:

- Simulated time stands still during each sync. One run took 7.0 s on the shared disk, and 1.5 s in `/dev/shm`.
- Simulated time stops while a goroutine waits for a `sync.Mutex`, so a holder that sleeps hangs the run. `holding.storing` and two of the managers' locks became channels.
  Each operator's command gets its own `admin.Client`, for the same reason.
- Under `-race` with several threads the test died with a segmentation fault in the detector. `runtime/time.go` gives all timers of a bubble one race context, and
  `maybeRunChan` uses it from any thread; we take that for the cause. With one thread, 11 of 11 seeds passed, at about 25 s each.

The model is a list of writes with their times, and a list of losses that the operator accepted, each a span of time and a set of slots. A restore takes its backup's list
and adds one loss. Every write has an effect of its own, so no search for a linearization is needed. Waiting for a lost update alone finds reused revisions rarely (1 run of 16),
because the stale cache must meet the same number on the same key. Checking that no revision ever has two values found them in 9.

## On a65e469

Sixteen seeds of each episode, with `patches/recovery-simulation-on-a65e469.patch`. A run can have several findings.

| episode | runs that failed | findings |
| --- | --- | --- |
| `recover-shard` | 11 | revision reused 9, confirmed write lost 1, `recover` says that a wiped replica "is not dead" 2 |
| `recover-twice` | 16 | revision reused 16, confirmed write lost 2 |
| `recover-giver` | 16 | a scan misses records 9, revision reused 4, `shard add` never ends 4, confirmed write lost 2, "is not dead" 1 |
| `recover-taker` | 14 | revision reused 6, unreadable records 4, no service 3, confirmed write lost 2, "is not dead" 1 |
| `recover-managers` | 13 | `shard add` never ends 5, a store server is unknown 5, unreadable records 2, no service 1 |
| `restore-managers` | 16 | `shard add` never ends 15, a store server is unknown 1 |
| `restore-elsewhere` | 16 | torn backup 1, false `done` 1, no service 4; 11 need `shard forget`, which it lacks |
| `lose-shard` | 16 | `shard add` reports success on empty replicas 16 |
| `fault-in-move` | 0 | |

The last row is the control: plain faults were always survived. The restore of a store from before a sweep is not simulated, since there are no deploys.

## What it found in the fixes

| finding | runs | fix |
| --- | --- | --- |
| A request claimed its key before a backup, booked after it, and stored `done` after the restore. It was also found by reasoning | 4 of 120 | A restore renumbers claims |
| A deposed leader filled two wiped replicas, and the group went on with no `recover` | 2 of 48 | [Feed a suspect only after its admission](replica-trust.md#a-deposed-leader-that-hid-a-loss) |
| `recover` returned at once, on the word of a leader that had not yet noticed that it was alone | 1 of 120 | It waits for a trusted majority |
| A move had just ended, so `recover` did not wait. A machine with the move's map wrote to the recovered giver, which discarded those slots again | 3 of 180 | It waits for a lease and `kv.Patience` after any change of the map |
| That wait was skipped if another `shard add` had just begun | 1 of 300 | It no longer is |
| A recovered giver's page of a scan ran on into slots that it had given away, so the scan missed their records | 2 of 180 | The client ends a page where its map changes owner |
| A recovered giver that was two maps behind took the newest at once, and released spans that had two new owners. `shard add` never ended | 1 of 500; 2 of 28 once `recover-giver` aimed at it | A shard repeats its moves one by one |
| A giver recovered in the middle of a move released other spans than before. The taker ignored a grant whose first slot it owned, so the rest had no owner | 1 of 350 | It takes whatever part of a grant it awaits |
| `recover` failed because the new shard was electing its first leader | 2 of 180 | That is a refusal, which the operator's client retries |

We had expected the fixes to be green or red outright. Instead each of these showed in few runs, and only with a particular timing.
At bef0109, 500 seeds that had not been run before (1050 to 1549) passed. The last three faults each took over 200 seeds to show, so rarer ones may remain.

## The exact rules

These are as of ff403fc.

`internal/store/sim` runs real managers, store replicas, tables and ledgers in one process, on a simulated network and clock. Three machines write
all the time, and keep their caches and shard maps, while an operator works through three of these procedures in each run.

| `-episode` | what happens | what may be lost |
| --- | --- | --- |
| `recover-shard`, `recover-twice` | A shard goes on from one lagging disk, and then from a still older one | that shard's writes since the disk fell behind |
| `recover-giver`, `recover-taker` | The same, back to before or during a `shard add` | the same; older records of the new shard only if the managers report it |
| `recover-managers`, `restore-managers` | The managers forget a `shard add` or a `replace` | nothing |
| `fault-in-move` | A replica or manager crashes or is cut off while slots move | nothing |
| `restore-elsewhere`, `back-up-two-owners` | A backup taken under load, perhaps in a move, is restored, with any backup of the managers | writes since the backup |
| `lose-shard` | A shard loses every disk, and is reset or restored | that shard's records, or writes since the backup |

After each, every machine must serve, and every other confirmed write must be there exactly once, for a new client and for an old one. No revision may have had
two values, a scan must meet every record, a restored backup must be of one instant, and no key may replay `done` for a write that a restore removed.

A seed fixes the workload and the procedures, but not Go's scheduler, so a failure may need a few runs to repeat. The simulation has no gateway, deploy, schema change or PostgreSQL.

    go test ./internal/store/sim -seeds 200     # about 3 s of CPU a seed; 10 seeds by default, and 1 with -race
    go test ./internal/store/sim -seed 7 -v     # one run, with the servers' logs
