# A run of every outside case

A *case* is a script that shows one former bug on real processes, and shares no code with the tests. There are 289. They had not been run since deferred writes, the new
admission rule, proxy file and judge, copies of requests, copied tables and keyed tasks, so we expected regressions. **There was none.** All verdicts are model-labelled.

| Commit | Scripts | At a time, on four cores of a busy host | Right | Wrong | No verdict |
| --- | --- | --- | --- | --- | --- |
| b3920d80 | As they were | 6 | 278 | 4 | 7 |
| ad08ce33 | 209 of them, with the ports below | 9 | 204 | 0 | 5 |

The second run was cut short for lack of time, after the cases on overload, the proxy, rollouts, tasks and transactions. Its five without a verdict were run again with few others beside them.
The builds of moved-managers-expire-store, slow-manager-repeats-scheduled-task, earlier-release-data-opens and last-release-data-opens had met a cold cache, and the cases ran out of time. All four were then right.
reused-address-loses-moving-records [missed its moment](#the-case-that-misses-its-moment) once more, since the move had ended, and was right at the third try.

## The eleven that were not right on b3920d80

| Case | Verdict | Why | Afterwards |
| --- | --- | --- | --- |
| short-outage-delays-expiry | Wrong | It was [an open bug](bugs/outage-delays-expiry.md). Records of 4 s lived for 14. | Right on ca4082a6, which has the fix. They lived for 5.1 to 6.3 s. |
| task-retry-undoes-sweep | None | The script must pause `task retry --all` halfway, and the command had already ended. | Right when it was run again. |
| dropped-deploy-kills-standby | None | Its build asked the network for a checksum, and had no network. | Right with the module cache. |
| stopping-nodes-outrun-slow-module | None | A new node is now healthy only once its module is open, so three replacements take 300 s, and a case gets 235. | The port has more time, and sends requests from the first replacement on. None of 3,651 failed. |
| keyed-delete-loops-at-301 | Wrong | A key [never runs again at another host](bugs/redirected-put-runs-again.md). | The port requires the 422 after one redirect, and that a new key runs at the final URL. Right. |
| postgres-servers-serve-two-copies | None | Rows that went back are [resumed only in a new cluster](postgres-standbys.md). | The port moves to a dump in a new cluster. None of 365 confirmed writes was lost. |
| old-answer-goes-to-stranger | None | Its old node and build are of v0.7.0, which [is refused](earlier-releases.md). | The port has those of v0.8.0. Right. |
| released-data-opens, last-release-data-opens | Wrong | They run a build of v0.6.0. | The ports deploy the rebuilt program with `state.Merge`, and no `--allow-breaking`. `status` must first name the old release. Right. |
| earlier-release-data-opens | None | The same, but its build first lacked a module. | The same. Right. |
| v0.7-data-opens | None | It waits for a build of v0.7.0 to serve, until its time is up. | The port deploys the rebuilt program, and checks the same data. Right. |

Many cases take a refusal for a right answer, so their last lines were read too. **One was right for no reason.** rehearsal-commands-reach-real-cluster stopped at `restore managers`, which now asks for
the signing key. Its port gives the key, and may not be refused. Each of its 100 commands then went to its own cluster.

## Upgrades from v0.8.0

`scripts/check-upgrade` upgrades one shard under load, and opens old disks and backups. It has no proxy, no PostgreSQL, no backup that runs through the upgrade, and no faults under load.
So those were tried from outside, by the [manual](../docs/upgrading.md). Every run is listed.

| Commit | What was done | Result |
| --- | --- | --- |
| b3920d80 | Three managers, two shards, a spare and three nodes were upgraded behind HAProxy, with keyed transactions, tasks and a continuous backup. Two managers, two store servers and a node went back to v0.8.0 on the way. The proxy got its new file and command. The rebuilt program was deployed, rolled back and deployed again. | None of 5,796 requests failed, and the slowest took 0.33 s. No handler began twice, and `status` showed no problem. |
| b3920d80 | That store was restored to five instants: before the upgrade, twice while the shards were mixed, after it, and after the deploy. Two new clusters were then restored from the file and the continuous backup that v0.8.0 had left. | Each had every earlier write, no later one and no half of a transaction. Counters, index and tasks agreed, and no key ran again. No instant needed `--accept-reordering`. |
| ad08ce33 | The same upgrade and five instants, with the backup in an S3 bucket whose keys only v0.8.0 was given in `backup start`. A first try did not build, since the host had trimmed its build cache. | None of 5,864 requests failed, and every restore was right. |
| b3920d80 | A PostgreSQL shard was upgraded under load, and then failed over. The standby had a name in one run, and none in another. The first was repeated on ad08ce33. | None of about 1,500 requests failed in any of the three. No confirmed write was lost, and no operator was needed. |
| b3920d80 | A half-upgraded cluster of three zones met 14 faults and 12 deploys. A member that a fault had stopped returned on the new binary. | The record of 57,247 requests broke no promise. |
| b3920d80 | An upgraded cluster alternated between builds of v0.8.0 and v0.9.0, through 15 faults and 14 moves of slots. | **One promise was broken** in 53,227 requests. Records expired late after shards had been down, as in the open bug above. |
| ca4082a6 | The same, with 14 faults. | Expiry was on time. The checker called 2 aborts in 55,195 requests needless. Each was a `TakeOrAbort` that overlapped a `Give` of its counter, which is a known false alarm. With the excuse that `Take` already had, the same record passes. |

## The run before v0.7.0

There were 185. They had not all been run since
[before](check-promises.md) transactions, tasks, zones and the new request path. Seven to ten ran at a time, on six cores of a busy host. All verdicts are model-labelled.

| Commit | Scripts | Right | Wrong | No verdict |
| --- | --- | --- | --- | --- |
| 3ec4e7fd | As they were | 163 | 4 | 18 |
| 3b850b22 | Ported | 184 | 0 | 1 |
| 3efd1e2d | Ported | 184 | 0 | 1 |
| 3d7aa4f4 | Ported | 184 | 0 | 1 |

Of the first run's 22 others, one was a bug, 20 were outdated, and one no longer met its fault. That one is also the later runs' case with no verdict.
None was a known issue of the README, and the host could run them all.

### The bug

streams-take-every-descriptor failed in 2 runs of 13, because [requests that had waited escaped their route's quota](bugs/waiters-escape-their-quota.md).
It was right in all 33 runs after the fix.

### Outdated cases

Each was ported as the changelog says, and is then right.

| Cases | Why they were not right | The port |
| --- | --- | --- |
| export-mixes-schemas, large-record-unwritable-after-two-way-change, old-write-drops-list-elements, one-bad-record-makes-sweep-endless, one-way-change-ends-window-unasked, one-way-return-erases-field, undescribed-schema-skips-check | Their `From` takes `previous`. | It takes none, and the schema has a number. |
| down-without-previous-erases-field, kept-map-entry-erases-others-field, old-manager-drops-kept-fields, removed-field-is-never-swept, restored-managers-erase-field, second-change-in-window-loses-field | The same. | They only add or remove a field, so they have no `From`. They use `Rest`, `--erase` or `--revive` where the manual asks. |
| released-data-opens, earlier-release-data-opens, last-release-data-opens | The same. | A build of v0.6.0 sweeps the table, and the rebuilt program has no `From`. |
| bad-argument-is-retryable-only-remotely, sentinels-with-one-text-match | They look for undeclared errors. | The sentinels are declared. |
| nginx-loses-answer-with-4k-head | It sends one key through a proxy and then directly, and gets `mismatch`. | The direct request has its own key. |
| booking-stays-unknown-after-store-pause | examples/booking is now another program. | It runs examples/settle. |

**Two cases were right for no reason.** booking-of-large-customer-is-never-answered and booking-trays-fill-under-load sent every request to a route that is gone, and took
any answer for a right one. All three booking cases now require that most bookings are made. They were also run on the new examples/booking, with a check of its counters.
The space and credit that were taken matched the 24,000, 70,000 and 976 confirmed bookings exactly. In the last of these, a shard was paused for 7 s.

**Managers that are restored from inside a rollback window need one more flag.** The three cases of released data were refused their rebuilt program until it had `--allow-breaking`.
The [manual](../docs/upgrading.md#records-of-v060-and-older) says so, and all 2,800 records are then whole. But the refusal first advises a sweep, which does not help in that state.

### The case that misses its moment

reused-address-loses-moving-records must kill two leaders during a move. It used 300 tables to make the move slow, and tables no longer do that. With records of 48 kB, the move
usually lasts long enough. That port lost 17 records on v0.6.0 in one run of three, so it can still show the bug.

It gave no verdict in the three full runs. Twice the move ended too soon. Once some reads had no result, and a rerun showed why: the large records overloaded the busy cores, so
the gateway refused requests. The script now sends those again. With few other cases beside it, it was right in 4 runs of 4 on 3efd1e2d, and 3 of 3 on 3d7aa4f4. No run of v0.7.0 found a record absent.

### Variants

Fifteen variants, such as another proxy or another victim, ran once on 3ec4e7fd. Thirteen were right. One was of the case above, which missed its moment with smaller records, and was right with those of 48 kB.
dead-gateway-hangs-client-behind-proxy was wrong behind nginx, since it did not set the three sysctls that deploy/nginx.conf asks for. With them, the hung requests ended after 25 s.
