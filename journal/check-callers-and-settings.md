# A check of replays, hidden errors, settings and rollbacks

A model that wrote none of this code read it and ran it on real processes. The verdicts are model-labelled.

## Found and fixed

- [A bad build went on serving](bugs/kept-settings-block-automatic-rollback.md) if the earlier binary could not take its settings.
- [An expected change brought back a rotated key.](bugs/expected-change-restores-rotated-key.md)
- [A credential that was not compared](bugs/uncompared-credential-skips-address.md) let another address have an answer.
- [A trusted proxy stayed in the address](bugs/trusted-proxy-kept-in-address.md), so retries through a chain were mismatches.
- [A 200 could hide a cancelled call.](bugs/cancelled-call-hides-in-200.md)
- A rollback to a build whose settings no key could open took them for none. It is now refused. Two rows of the limits described a deleted mechanism.

## What held

| Run | Result |
| --- | --- |
| curl through the shipped HAProxy and nginx, a chain of both, IPv6 and mapped ports, to three gateways | Each honest retry got its answer, and nothing ran twice. 20 requests from another address, most of which claimed the first, got `mismatch`. |
| 100 requests that give up on a call at a deadline and answer 200, without and with `Succeed` | All `unknown`, and all `done` |
| Bad deploys with a rotated key, a value that the earlier binary rejects, a bad setting, and a redirect loop | Each was rolled back in 8 to 16 s, and the key stayed. |
| A search of all disks and a backup for a secret, and restores under new credentials with and without the former | No secret. The build served, or was dropped with the reason. |
| Managers upgraded under nodes and a build of v0.6.0, and a node as process 1 or on a noexec mount | The rollback kept the key, no zombie was left, and the failed start was named. |

The deletion of what served v0.5.0 removed no reader of stored data, and nothing that a member of v0.6.0 reads. That was checked by reading.

## What remains

- Settings that an earlier release logged stay readable in the managers' log files. The manual says to change those secrets.
- An answer that v0.6.0 stored goes to any address until it expires.
- Two gateways whose ports are mapped to `localhost` under other numbers are two sites, so a retry between them is a `mismatch`. v0.6.0 replayed it.
- A stream's own `UNAVAILABLE` survives a compression other than gzip, which the client must itself have used. The outcome is still right, and is
  `unknown` if anything is in doubt. To refuse such streams would fail working programs, so this was left.
- While the log refuses a plan that starts a module with a replica limit, that plan's other repairs wait too.

## The tests that were replaced

| Test | Verdict |
| --- | --- |
| Those deleted with the code for v0.5.0 | Nearly all tested only that code. Two rules that remain had lost their tests: a rollback across a change of `CallerHeader`, and the state of an unfinished upgrade from v0.5.0. `unbound_keys_test.go` now covers both. |
| The rollback's row in `closing_test.go` | It described managers that could not overlap versions. The new test states today's rule. |
| The case of a key in `carry_test.go` | As strict, for a binary that lists its settings. |
| The simulated nodes' `Quiet` | The same behaviour that they were assumed to have. The simulation never has a version that is drained and not quiet. |
| The scenarios of upgrades and restores | As strict, except that a node of a retired release is now checked by its own log, and no longer by `status`. |
| The trial's strict rule for a zone | It does what the manual says. For its 15 s it excuses every failure, even of a request that touched no lost machine. |
