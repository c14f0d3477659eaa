# Running a trial: the details

The manual had these passages until `173a1c15`, and now gives only what a user must know of them. They are not kept up to date.

## Clients

Requests arrive at random (Poisson) times, whether or not earlier ones have been answered. Latency runs from when a request was due to be sent. A
client picks a gateway at random, and avoids one for a second after it fails. For up to 10 s, it retries `refused`, `running` and failed connects
elsewhere. With a key, it also retries a connection that breaks, or is silent for 4 s beyond the route's own waits. A request that does not end
`done` with status 200 counts as infinitely slow. A wait for a free socket counts as latency.

If a fault strikes a zone, the clients also check each gateway's health every second, as `deploy/haproxy.cfg` does. They send a gateway nothing
from its second failed check until it passes one.

## Tracing failures

With `--strict`, every failed request must be *excused* by a fault, or the trial fails. A fault of managers or stores excuses nothing if a
majority of their group was unharmed. Nor does any fault that healed over 5 s earlier. A machine's fault excuses only requests that *touched* it:
its gateway took an attempt, or the response's cause names it. A fault that strikes a majority, or every replica of a
module, excuses everything. A request that only timed out names just the last machine that it waited for, so it may wrongly count as untouched. A
module that blocks or deadlocks excuses only the routes that reach it.

## The report

`--report FILE` writes JSON. Latencies are within 0.25%, and a figure that is infinite or unknown is `null`.

| Field | Meaning |
| --- | --- |
| `requests`, `not_done`, `violations` | Totals |
| `broken` | A count and up to ten examples for each failed check |
| `generator_behind` | Present if the run does not count |
| `routes.NAME` | `p50_ms`, `p99_ms`, `p999_ms`, `not_done`, and recent `remote_calls` and `gateway_hops` |
| `cpu_us_per_request`, `…_by_role` | All servers' CPU, over requests done |
| `rollouts[]` | `to_cut_s`, `to_exit_s`, `max_hold_ms` and `not_done` |
| `rollouts[].p99_ms`, `worst_second_p99_ms`, `before_p99_ms` | The first route's latency, during the rollout and in the 20 s before |
| `rollouts[].bad_for_s` | Time from a bad version's cut to its `auto_rollback`, which is the next entry |
| `faults[]` | The members struck, and the `touched` and `untouched` failures with their causes |
| `faults[].during`, `waking` | The first route's `p99_ms`, and its `ratio` to `steady_p99_ms` |
| `faults[].zone` | For the loss of one zone: `not_done_s`, its failures in seconds of traffic; `settled`, the latency from 30 s on; and `return_ratio`, the p99 of the 30 s after its return over the steady one |
| `hosts` | For separate hosts: `missing` evidence, `roles[]`, `each[]` and the main `figures` |
| `causes_without_a_fault` | The commonest causes of other failures |
| `module_starts`, `groups` | Replicas started by moves in each phase, and the final groups |
| `seconds[]` | Requests, latency, versions and CPU for each second |

A rollout's figures cover whole seconds. If there is a standby, they cover the time until the old version has finished its requests, and also the
seconds in which the standby later exits.

A fault's `during` figures run from 1 s after it begins until it heals, or for 20 s. Its `waking` figures cover the next 5 s. Both leave out
requests that were sent to the faulty machine's own gateway, except in `all_p99_ms`.

`--history FILE` writes a JSON line for each attempt, with `id`, `route`, `key`, `gateway`, `due_ns`, `sent_ns`, `ended_ns`, `status`, `outcome`,
`version`, `original_version` and `body`. Times count from the first phase. With no response, `status` is 0 and `lost` says why. `detail` is an
error's text. `probe` marks an extra attempt that was sent only to test a promise, and is left out of the figures.
