# A check of the refusal of earlier releases, and of their data

A model that wrote none of [this code](earlier-releases.md) tried it on real processes, with binaries built from the commits of v0.6.0, v0.7.0 and v0.8.0. Each sequence ran once.
No record was lost or misread.

## Records in two forms

A cluster of v0.6.0 added a currency to a price, rolled back, and changed one of the prices again. It was then stopped, and started on this release.

| Step | Result |
| --- | --- |
| Dry runs with only the old type, only the new one, a type with a further field, and that type with a `Merge` | Each was refused, and named `state.Merge`. |
| A first build that fails a route | It was judged bad, and went on serving, since the only earlier build is of v0.6.0. `rollback` said so by name. |
| A `Merge` with an index on the merged field | All four records read as the model expected, and the table was swept. |
| A further field after the sweep | Accepted, and the currencies stayed. |
| `restore store` to before the sweep, under that later build | The build was refused. The one with the `Merge` was accepted again, and read every currency. |

## Upgrades in the wrong order

A cluster of v0.8.0 served a build of v0.7.0 under load.

| Step | Result |
| --- | --- |
| A store server first; a manager after SIGKILL; a manager with an empty disk | Each exited with the reason. None of 232 requests failed. |
| All three managers at once | Each exited, and they served again on the old binary. |
| A store server while no manager answered | It ran, as the manual says. None of 100 requests failed while it followed, and it went back to the old binary. It was not made to lead. |
| Two builds of v0.8.0, and then a rollback to the one of v0.7.0, with two managers upgraded and with all three | Refused by name. None of 176 requests failed. A manager of v0.8.0 was not made to lead for this. |

## Findings

- After the restore, the error advised "the build that wrote those records", which this release refuses.
- The manual did not say that a first rebuilt program stays even if it is judged bad.
- That verdict counted 57 requests of the version before as not failed, though it had run no process.

## Replaced tests

The changes to the catalog's tests, to those of upgrades and slots, and to the outside case for v0.7.0 were read. The deleted tests cover only builds or members that are now refused.
The catalog's model no longer gives a writer an outdated policy, which only a build of v0.6.0 could act on. The rest check what they did before.
