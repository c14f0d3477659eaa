# A check of the promises, from outside

A model that wrote none of v0.7.0 listed [the promises](promises.md), recorded what clients sent and got on real processes, and held the record to that list.
Its two checkers share no code with the trial. All verdicts are model-labelled. **No judged run lost data or gave a wrong answer.**

## Under load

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

## Runs that did not pass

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

## Sabotage

The checker caught all of 14 broken builds. Six are `lost-swap` and the five `task-` patches in [patches/sabotage](patches/sabotage). The others leave reads unchecked, let a call overtake
a write, give outside the transaction, oversell, report a false shortage, keep a unit through `Delete`, skip a key in `Scan`, and miss a move in an index.
It missed `lost-swap` and the overtaken write in 20 s without faults, and caught them with faults and a hot key, the second only once in 1,595 scripts.

## What was not checked

- Declared errors, the outer context, a transaction's limits and its gRPC answers (CALL-27 to CALL-33, TXN-10 to TXN-16).
- Clock changes and missed times in schedules, changes to a task's type, and that restored tasks are held (TSK-10 to TSK-12).
- Erasing a field, changing an expiry, wrong clocks, and replays across addresses and sites.
- How soon work leaves a zone, and lossy zones (ZON-1 to ZON-5).
- A backup's lag, buckets, damaged backups, a restore under load, `restore table`, and a shard's `recover` or reset.
- Revocation, loss of power, proxies, overload, placement, the judge, the limits, observability and installing.

Reading found no bug. It covered transactions, tasks, indexes and records in the agent, the gateway's ledger and identities, the client, healing, the store's keeper, and the
product's changes from 3ec4e7fd to the candidate. It left out `travel`, overload, the planner, evacuation and most of the node.

## The cases

Of 185 cases on 4e7c577, 161 were right at once, with five running at a time on six busy cores. None of the other 24 shows a regression.

| Cases | Why they were not right | Afterwards |
| --- | --- | --- |
| down-without-previous-erases-field, earlier-release-data-opens, export-mixes-schemas, kept-map-entry-erases-others-field, large-record-unwritable-after-two-way-change, last-release-data-opens, old-manager-drops-kept-fields, old-write-drops-list-elements, one-bad-record-makes-sweep-endless, one-way-change-ends-window-unasked, one-way-return-erases-field, released-data-opens, removed-field-is-never-swept, restored-managers-erase-field, second-change-in-window-loses-field, undescribed-schema-skips-check | Outdated: they pass `previous` to `state.From`, and do not compile. | Ported in [check-records](check-records.md). |
| bad-argument-is-retryable-only-remotely, sentinels-with-one-text-match | Outdated: they look for undeclared errors. | Ported in [check-errors](check-errors.md). |
| nginx-loses-answer-with-4k-head | Outdated: it sends one key through a proxy that is not trusted, and then directly. | Right with a second key. `TestProxiesPassLargeHeadsAndRefuseHTTP10` has the scenario. |
| clock-step-fails-other-calls, values-survive | The first's build ran out of time. The second's lost files from Go's cache. | Right on d2c7344. |
| full-store-stays-full, postgres-checkpoint-skips-standby | Their set-up missed its moment. | The first is right on d2c7344. The second is right on bc59858, at its third try. |
| streams-take-every-descriptor | Starvation, it seems: the node held all 4,096 descriptors at a load average of over 100. | Right in four runs of four, with about as many descriptors as v0.6.0. The limit on connections closes only idle ones, in both releases. |

## What earlier runs found

On 4e7c577, c4041d2 and bc59858, 22 runs with 1,285,701 attempts and no transactions broke no rule. Other runs found these:

- **One spare got two seats,** and the next deploy was an outage. That is [fixed](bugs/spare-gets-two-seats.md).
- **Every retry was a `mismatch`,** since the checkers number attempts in a header that v0.6.0 let change. [The list is back](callers.md#the-lists), and the runs on bc59858 declare no header.
- **While nodes are upgraded, a gateway of v0.6.0 gives `mismatch`** to a retry with no credential of a key that a later one stored. That was 290 of 84,321 attempts,
  and none ran twice. [The manual](../docs/upgrading.md#keys-from-earlier-releases) says so, and the runs of `upgrade6` above send `Authorization`.
- The manual's `deploy --again` lacked the program's name.
