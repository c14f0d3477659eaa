# A check of the promises, from outside

## v0.9.0

A model that wrote none of the code brought [the promises](promises.md) up to date, recorded what clients sent and got on real processes, and held the record to that list. All verdicts are model-labelled.
**No run lost data, ran anything twice or gave a wrong answer. One promise was broken, once:** [a retry was told `unknown` after its key was `done`](bugs/retry-is-unknown-after-done.md). That bug has since been fixed.

### The record

Each cluster had 6 managers, 12 store servers and 4 nodes in three zones, each in a network namespace, on four cores. Leases were 5 s, and spares healed after 10 s. Clients sent 150 requests a second, or 100 in the first run.
A request is a random script over tables, a copied table, indexes, counters, and tasks with and without keys. A third of the attempts went through the shipped HAProxy file, and a third over HTTP/2. One first attempt in 15 hung up.

Every module that serves requests is `Contained`. The builds add and remove fields, convert the keyed tasks' argument and the table that they write, answer wrongly, or fail a third of their requests.
Deploys, rollbacks, moves of slots, changes of shards and drains go on beside the faults. A restore takes the store back a few seconds under load. The checker shares no code with the trial or the audit, and is not in this repository.

| Run | Commit | Attempts | Faults | Deploys | Restores | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Calm, with a crowd | b3920d80 | 18,833 | 0 | 8 | 1 | Failed four ways, all the checker's: A, B, C and D below. Its builds also lacked `--expect-change` for removed fields, so copies rightly dropped them |
| 163 moves of slots | b3920d80, with more text in conflicts | 15,152 | 0 | 0 | 0 | Failed by A, and passes with that mended |
| Zones killed, cut off and paused | b3920d80 | 38,450 | 7 | 6 | 1 | Failed by E and F, and passes with those mended |
| Nodes | b3920d80 | 32,554 | 11 | 7 | 1 | Passed |
| Stores and managers | b3920d80 | 34,831 | 11 | 7 | 1 | Passed |
| Calm, with a crowd through a restore | ad08ce33 | 32,778 | 0 | 6 | 1 | Failed by G and H |
| Zones | ad08ce33 | 29,451 | 7 | 9 | 1 | **Failed: the retry above** |
| Nodes | ad08ce33 | 32,549 | 11 | 7 | 1 | Passed |
| Stores and managers | ad08ce33 | 27,859 | 9 | 5 | 1 | Passed |
| Calm again, with G and H mended | ad08ce33 | 29,053 | 0 | 6 | 1 | Passed |
| A crowd while a good build is judged | ad08ce33 | 19,643 | 0 | 1 | 0 | Passed |
| Lost packets and short pauses | ad08ce33 | 10,764 | 5 | 0 | 0 | Passed |

The faults were kills, pauses, partitions, lost packets, old and empty disks, lost crash marks, and a crash beside a member that was cut off. In one, that member came back with an old disk while the only other holder of the commits was dead.

| Promises | What the record must show |
| --- | --- |
| BRF-13 to BRF-20, KEY-1, KEY-7, TXN-1 to TXN-10, CNT-1 to CNT-5, IDX-1 to IDX-5, TSK-1 to TSK-8, DEF-1, HAP-1 | The rules of the check of v0.7.0 below, with deferred writes, the proxy and HTTP/2 in use |
| LIN-1 to LIN-5, TSK-11, TSK-12 | A key's attempts do not overlap, and their order joins the serial order with no cycle. A cancelled task does not start or commit, and any other runs or is replaced once. In three runs, 110 tasks crossed the change of their schema |
| COP-1 | A recent read has every write that was confirmed over a second before it, and nothing that was not committed |
| TRY-1, TRY-3 to TRY-5 | Copies run under IDs of their own, which no answer, record or task has. The wrong build meets no client, and a like one is not dropped |
| JDG-1, JDG-2 | The failing build is rolled back, and a good one is not |
| OVL-1 to OVL-3 | With three times what one record can pass, two thirds of the sheddable requests are refused, and none of the others |
| HAP-2 | Most requests go straight to their keys' owners. It was 96% or more |
| MRK-1, MRK-3, HID-1, HID-2 | A shard commits within 5 s of such a crash, and loses nothing by an old disk. No field or byte of another build is dropped |
| BAK-4, BAK-6 | A restore keeps every write from before its instant, and none from after. No key runs again |

### Where the checker was wrong

| | What it reported | Why that is no bug |
| --- | --- | --- |
| A | A conflict with no writer | A short `TakeOrAbort` is a read of the counter, which a give beside it spoils. The checker knew that only of `Take`. We first blamed a move of slots, since one had ended in that instant, and a build that names the key in its conflicts showed the counter. Two earlier runs had aborts that nobody attributed, and this is the likely cause. We did not have their records |
| B | Two aborts without a fault | Calls side by side sent and cancelled one key, and met a lock. That is a conflict |
| C | A failed write | A build was refused a change to bytes that it cannot read, as promised |
| D | `running` after a restore | A request that was under way keeps its claim until that ends, and its key is then `unknown`. The manual says only `unknown` |
| E | A zone that was cut off went on serving | Healing had moved most managers into it |
| F | A rollout stood still while a zone was paused | It was being judged, which may take a minute |
| G | A good build was rolled back | It failed 3% of a route, by reading an index that was not yet filled |
| H | A late retry was refused | Its route's `Timeout` is 30 ms |

Two things are within the manual, but may surprise an operator. A restore while the failing build was being judged said that its version was dropped, and then served the same build again, unjudged.
And a good build was called `doubtful` for 5 refusals in 10 requests of a sheddable route, on which a crowd had come and gone and the old version had had no requests.

### Sabotage

`.ci/sabotage` caught all 27 of its patches, in three batches that took 28 minutes on four cores. Three patches were stale, and seven are new. In a first run of the old script, `copy-too-old` was missed, since its workload had no copied table.
`countdown-keeps-blue` now goes to the test that always catches it, since the audit [had missed it twice](scheduled-cut.md). The audit was not tried on it again.

The record was also run on four builds, each with the breaks of one group below.

| Build | Break | What the record showed |
| --- | --- | --- |
| 1 | `mirror-writes` | 51 of 124 counters had the wrong sum |
| 1 | `copy-too-old` | 1 of 1,554 recent reads was too old |
| 1 | `line-cancel-spares-parked` | Cancelled tasks started, in 61 of 594 checks |
| 1 | `priority-reversed` | 3 of 80 critical and ordinary requests were refused |
| 1 | `hidden-bytes-dropped` | 1 of 310 writes was lost |
| 1 | No crash mark is kept | Only 24 of 63 keyed requests were served after the crash |
| 2 | `commit-misses-a-receipt` | 3 of 2,171 confirmed writes were lost |
| 2 | `line-cancel-ends-replacement` | 22 of 185 tasks never ran |
| 3 | `mark-of-an-old-disk`, with no witness needed, and `deferred-not-barred` | The shard stopped as having gone back in time. The checker gave no verdict and was stopped. It now has a rule for that, which has not been seen to fail |
| 4 | `deferred-not-barred` | 7 of 3,197 confirmed writes were lost. The last run in the first table has the same faults and no break |

### What was not checked

- PostgreSQL, `recover`, lost power, full disks, wrong clocks, upgrades, TLS to clients, streams, uploads, redirects, `Settle` and secrets.
- Overload of the CPU, greedy callers, a slow shard, the proxy's own throttle, and the judge's tests of latency, CPU and memory.
- The IDs of tasks that tasks send, `import`, and whether the copies' report hides data.
- What a request or task that a restore undoes had read. Only its writes were judged.

### The older checker

The other checker of v0.7.0 has streams and hot keys, and no transactions. Its first build failed, on a helper that moves leads and no longer compiles. Without that, `calm` and `chaos` passed on ad08ce33,
with 61,241 attempts, 37 faults and 7 cuts. Its other scenarios were not run.

## v0.7.0

A model that wrote none of v0.7.0 listed [the promises](promises.md), recorded what clients sent and got on real processes, and held the record to that list.
Its two checkers share no code with the trial. All verdicts are model-labelled. **No judged run lost data or gave a wrong answer.**

### Under load

Each cluster had five managers, six nodes and up to four shards, with every member in a network namespace. `jitter` had 56 nodes, so that followers timed its three cuts.
Most runs sent 30 to 250 operations a second, two or three runs at a time on six busy cores. Each attempt was checked against the program's own log of what ran.

| Commit | Runs | Attempts | Faults | Cuts |
| --- | --- | --- | --- | --- |
| 3ec4e7fd | 12 | 339,835 | 281 | 61 |
| c176f1be | 18 | 651,721 | 567 | 56 |
| 2011c81f | 2 | 117,541 | 133 | 4 |
| 3d7aa4f4, the candidate | 11 | 332,673 | 284 | 57 |

The faults include the short pauses in which a disk is copied. Whole zones were struck 29 times. In the runs with zones, 45 shards were added, 37 removed, and 52 seats changed hands.
The candidate ran `calm`, `bankcalm`, `bankchaos`, `cuts`, `heal`, `reshard`, `rewind`, `upgrade`, `jitter`, and `zones` twice. PostgreSQL's failovers and damaged datagrams ran only on c176f1be.

| Promises | What the record must show | In all |
| --- | --- | --- |
| VER-1, VER-2, TSK-8 | A request runs on one version, and nothing runs on an older one if it began after a newer one had answered. | 178 cuts |
| CALL-1, KEY-1, KEY-7, KEY-29 | Nothing ran twice, nothing refused ran, each key has one answer, and another caller never gets it. | |
| MGR-1, MGR-2, VER-4, VER-6, ZON-7, ZON-8 | Commands end, a machine that is cut off stops, nothing fails without a fault, and groups become whole and spread again. | |
| TAB-1, TAB-16, TAB-32 | Records are linearizable, a newer version's fields survive, and nothing expires early. | 1,189 expiries |
| TXN-1, TXN-4 to TXN-7 | The store has every effect of the transactions whose receipts it has, and no other, as their clients were told. | 112,043 commits |
| TXN-2 | Sums are conserved, and the orders of writes, reads and real time have no cycle. | 84,894 operations |
| TXN-9 | Random scripts across calls and nested bodies see what they would in sequence. | 28,273 scripts |
| CNT-1 to CNT-6 | No sailing is oversold or falsely short. `Give`, `Take`, `Delete`, `Bounds`, `Scan` and the export are linearizable. | 26,134 shortages, 2,571 keys |
| TSK-1 to TSK-5, TSK-7 | A task runs only if its booking committed, never early, and as often as its options allow, or is listed as failed. | 120,633 tasks |
| IDX-1 to IDX-3, IDX-5 | A listing is whole and sorted, or refused, also as the index is removed and filled again. | 14,347 listings |
| BAK-4, BAK-6, BAK-7 | A store that is restored to the instant of a commit has whole bookings and whole indexes, and no key runs again. | 9 instants |
| SEC-16, SEC-17 | Four roles get what the manual says of ten commands, and the audit log has every deploy. | |

Sixteen registers or counters took too long to judge.

### Runs that did not pass

| Runs | What happened |
| --- | --- |
| `bankchaos`, `reshard` and `rewind` on 3ec4e7fd | 121 attempts were refused as overload with no fault, at a load average of about 200. The same seeds passed on the candidate. |
| `calm` on 3ec4e7fd | Sailings sold out just after a cut, so 34 of 40 bookings got a 403 against 3 of 54, and a good build was rolled back. That is the manual's rule, and a real sale could meet it. The program also failed to log one cancelled stream. |
| Six more on 3ec4e7fd | The checker's program lacked the route for scripts. In one, a build with no index was also rightly rolled back. Every other rule held. |
| `upgrade` twice on c176f1be | The checker added a field, for which v0.6.0 needs a conversion. Both passed once it did not. |
| `cuts` on the candidate | The checker left its own last deploy out of the builds that it expected. Every other rule held. It was not repeated. |
| `grow` on c176f1be, with no verdict | The checker killed a second member before a dead one's seat had moved, which needs `recover`. It now waits for the seat, and passed. |
| `commits` on the candidate, with no verdict | A store server exited with nothing in its log. In that second, another program on the host sent SIGTERM to a stale process ID, which is the likely cause, but is not proved. The checker then wiped a second member, and the shard waited. It was not repeated. |

The last two are not in the counts.

### Sabotage

The checker caught all of 14 broken builds. Six are `lost-swap` and the five `task-` patches in [patches/sabotage](patches/sabotage). The others leave reads unchecked, let a call overtake
a write, give outside the transaction, oversell, report a false shortage, keep a unit through `Delete`, skip a key in `Scan`, and miss a move in an index.
It missed `lost-swap` and the overtaken write in 20 s without faults, and caught them with faults and a hot key, the second only once in 1,595 scripts.

### What was not checked

- Declared errors, the outer context, a transaction's limits and its gRPC answers (CALL-27 to CALL-33, TXN-10 to TXN-16).
- Clock changes and missed times in schedules, changes to a task's type, and that restored tasks are held (TSK-10 to TSK-12).
- Erasing a field, changing an expiry, wrong clocks, and replays across addresses and sites.
- How soon work leaves a zone, and lossy zones (ZON-1 to ZON-5).
- A backup's lag, buckets, damaged backups, a restore under load, `restore table`, and a shard's `recover` or reset.
- Revocation, loss of power, proxies, overload, placement, the judge, the limits, observability and installing.

Reading found no bug. It covered transactions, tasks, indexes and records in the agent, the gateway's ledger and identities, the client, healing, the store's keeper, and the
product's changes from 3ec4e7fd to the candidate. It left out `travel`, overload, the planner, evacuation and most of the node.

### The cases

Of 185 cases on 4e7c577, 161 were right at once, with five running at a time on six busy cores. None of the other 24 shows a regression.

| Cases | Why they were not right | Afterwards |
| --- | --- | --- |
| down-without-previous-erases-field, earlier-release-data-opens, export-mixes-schemas, kept-map-entry-erases-others-field, large-record-unwritable-after-two-way-change, last-release-data-opens, old-manager-drops-kept-fields, old-write-drops-list-elements, one-bad-record-makes-sweep-endless, one-way-change-ends-window-unasked, one-way-return-erases-field, released-data-opens, removed-field-is-never-swept, restored-managers-erase-field, second-change-in-window-loses-field, undescribed-schema-skips-check | Outdated: they pass `previous` to `state.From`, and do not compile. | Ported in [check-records](check-records.md). |
| bad-argument-is-retryable-only-remotely, sentinels-with-one-text-match | Outdated: they look for undeclared errors. | Ported in [check-errors](check-errors.md). |
| nginx-loses-answer-with-4k-head | Outdated: it sends one key through a proxy that is not trusted, and then directly. | Right with a second key. `TestProxiesPassLargeHeadsAndRefuseHTTP10` has the scenario. |
| clock-step-fails-other-calls, values-survive | The first's build ran out of time. The second's lost files from Go's cache. | Right on d2c7344. |
| full-store-stays-full, postgres-checkpoint-skips-standby | Their set-up missed its moment. | The first is right on d2c7344. The second is right on bc59858, at its third try. |
| streams-take-every-descriptor | Starvation, it seems: the node held all 4,096 descriptors at a load average of over 100. | Right in four runs of four, with about as many descriptors as v0.6.0. The limit on connections closes only idle ones, in both releases. |

### What earlier runs found

On 4e7c577, c4041d2 and bc59858, 22 runs with 1,285,701 attempts and no transactions broke no rule. Other runs found these:

- **One spare got two seats,** and the next deploy was an outage. That is [fixed](bugs/spare-gets-two-seats.md).
- **Every retry was a `mismatch`,** since the checkers number attempts in a header that v0.6.0 let change. [The list is back](callers.md#the-lists), and the runs on bc59858 declare no header.
- **While nodes are upgraded, a gateway of v0.6.0 gives `mismatch`** to a retry with no credential of a key that a later one stored. That was 290 of 84,321 attempts,
  and none ran twice. [The manual](../docs/upgrading.md#keys-from-earlier-releases) says so, and the runs of `upgrade6` above send `Authorization`.
- The manual's `deploy --again` lacked the program's name.
