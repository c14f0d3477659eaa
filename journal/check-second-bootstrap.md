# A check of the fixes for managers that lost their past, and of the second fixes to copies

A model that wrote none of these changes checked them at f428f2f4 and 26d3e354, on real processes.

## What it found

Each find has a script and a control that passes. Each script also passes on a commit from before the change, so all three are regressions.

| Find | What happens | Runs that failed |
| --- | --- | --- |
| `rehearsal-revokes-real-operators` | A node or store server that is moved from a rehearsal, as the docs describe, brings the rehearsal's revocations along. The real cluster then refuses its admin, deployer and viewer for good. | 3 of 3 |
| `new-field-is-taken-for-second-write` | A release that only adds a stored field is dropped for `write:orders.(twice)`, if the unchanged handler follows a `Put` with an `Update` that changes nothing. | 2 of 2 |
| `refounding-revokes-operators-beside-live-store` | `bootstrap --again` revokes the other operators beside a live store if the nodes start 6 s later, which is the documented order. So does a restore of everything whose nodes kept their disks. | 3 of 3 |

## What held

Each of these ran once, unless a count is given.

- A first bootstrap gave version 1, revoked nobody and did not hold `OlderVersionsGone` back. That was so when it was killed eight times and then repeated, when `shard add` was killed and the managers crashed, and when the key's directory was read-only.
- `placewell up` served twice in one directory without waiting for an operator.
- A node returned beside two others on its host after SIGTERM, after SIGKILL and with an emptied directory. Their processes lived on, and `OlderVersionsGone` became true. A node in a process namespace of its own also returned, with and without its directory. The new search of /proc sends no signal.
- The viewer kept its access after `restore managers` with running or stopped nodes, after `bootstrap --again` with running nodes, and after `recover` of the managers. A rehearsal by itself did not affect the real cluster's operators.
- A cluster that was wiped and founded again with the same keys revoked the viewer, as intended. After the revocations of the third find, a new credential worked at once.
- None of 684 read-backs by copies gave an uncommitted value, on single keys or on one busy key. Copies that polled for 14 s got no value that was 10 s old. That good release was deployed.

## Replaced tests

The notes of both changes list none.

## What was not tried

The check did not cover half-upgraded clusters, hosts with wrong dates, nodes that are not root, a real container runtime, `--take-over` or PostgreSQL shards. For copies, it did not cover counters, listings, `Atomic` routes, long timeouts or the new CPU limits.
