# A run of every outside case

A *case* is a script that shows one former bug on real processes, and shares no code with the tests. There are 185. They had not all been run since
[before](check-promises.md) transactions, tasks, zones and the new request path. Seven to ten ran at a time, on six cores of a busy host. All verdicts are model-labelled.

| Commit | Scripts | Right | Wrong | No verdict |
| --- | --- | --- | --- | --- |
| 3ec4e7fd | As they were | 163 | 4 | 18 |
| 3b850b22 | Ported | 184 | 0 | 1 |
| 3efd1e2d | Ported | 184 | 0 | 1 |
| 3d7aa4f4 | Ported | 184 | 0 | 1 |

Of the first run's 22 others, one was a bug, 20 were outdated, and one no longer met its fault. That one is also the later runs' case with no verdict.
None was a known issue of the README, and the host could run them all.

## The bug

streams-take-every-descriptor failed in 2 runs of 13, because [requests that had waited escaped their route's quota](bugs/waiters-escape-their-quota.md).
It was right in all 33 runs after the fix.

## Outdated cases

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

## The case that misses its moment

reused-address-loses-moving-records must kill two leaders during a move. It used 300 tables to make the move slow, and tables no longer do that. With records of 48 kB, the move
usually lasts long enough. That port lost 17 records on v0.6.0 in one run of three, so it can still show the bug.

It gave no verdict in the three full runs. Twice the move ended too soon. Once some reads had no result, and a rerun showed why: the large records overloaded the busy cores, so
the gateway refused requests. The script now sends those again. With few other cases beside it, it was right in 4 runs of 4 on 3efd1e2d, and 3 of 3 on 3d7aa4f4. No run of v0.7.0 found a record absent.

## Variants

Fifteen variants, such as another proxy or another victim, ran once on 3ec4e7fd. Thirteen were right. One was of the case above, which missed its moment with smaller records, and was right with those of 48 kB.
dead-gateway-hangs-client-behind-proxy was wrong behind nginx, since it did not set the three sysctls that deploy/nginx.conf asks for. With them, the hung requests ended after 25 s.
