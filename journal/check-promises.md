# A check of the promises, from outside

A model that wrote none of v0.7.0 ran every outside case, and two checkers that share no code with the trial. All verdicts are model-labelled.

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

## Under load

Each cluster had five managers, six nodes and up to four shards, with every member in a network namespace. Clients sent 50 to 150 operations a second, often with
a hot key, and probed for going back. Each attempt was checked against the program's own log of what ran.

| Promise | What the record must show |
| --- | --- |
| One version | Each call of a request ran on the version that answered. |
| No going back | No request ran on an older version if it was sent after a newer one had answered. |
| At most once, and never dropped | No call or key ran twice, nothing refused ran, each key has one answer, and no attempt hung. |
| Control survives | Commands end as they should, and nothing runs on a machine 10 s after it was cut off. |
| Never wrong | Lists and registers are linearizable, a newer version's fields survive, and exports are whole. |
| No failure without a fault | That includes rollouts, upgrades and the loss of one replica. |
| Service returns | Groups become whole and spread again, and other zones serve while one is down. |

| Commit | Scenarios | Attempts |
| --- | --- | --- |
| 4e7c577 | `calm`, `zones`, `parting`, `opsfaults`, `zone` | 229,613 |
| c4041d2 | `heal` three times, `upgrade6` twice, `zones`, `grow`, `shards`, `restore`, `chaos`, `cuts`, `replace` | 727,690 |
| bc59858 | `zones`, `heal`, `parting`, `upgrade6`, `settle` | 328,398 |

Those 22 runs broke no rule. Four registers took too long to judge. Four of the scenarios are new:

- `zones` kills, pauses, cuts off or wipes a whole zone for 6 to 30 s, with `--heal-after 4s`, while rollouts and `shard form` run.
- `heal` strikes one seat for longer than the delay, or runs `replace`, and with an odd seed also strikes a second server as the seat moves.
- `parting` restarts every remaining replica cleanly while a zone is down.
- `upgrade6` follows the changelog from v0.6.0, and with an odd seed kills and wipes members on the way.

PostgreSQL, damaged datagrams and large fleets were not run under these checkers.

## What other runs found

- **One spare got two seats,** and the next deploy was an outage. That is [fixed](bugs/spare-gets-two-seats.md).
- **Every retry was a `mismatch`,** since the checkers number attempts in a header that v0.6.0 let change. [The list is back](callers.md#the-lists), and the runs on bc59858 declare no header.
- **While nodes are upgraded, a gateway of v0.6.0 gives `mismatch`** to a retry with no credential of a key that a later one stored. That was 290 of 84,321 attempts,
  and none ran twice. [The manual](../docs/upgrading.md#keys-from-earlier-releases) says so, and the runs of `upgrade6` above send `Authorization`.
- The manual's `deploy --again` lacked the program's name.
