# A check of founding, restored settings, verdicts and forecasts

A model that wrote none of this code tried it on real processes. Each sequence ran once. No wrong answer was served, and no replaced secret came back.

| What was tried | Result |
| --- | --- |
| `bootstrap` with no signing key, a node's file, and another cluster's key | Each was refused, and named the flag. `--signing-key` with the right file worked. |
| `restore managers` with no choice of settings, and with a missing, mistyped or malformed file | Each was refused, and the managers could still be restored afterwards. |
| The same with a rotated key, then again over the founded group, and then a rollback | The rotated key served throughout. Neither key was in the managers' files or logs. |
| A build whose one busy route took 21 ms in place of 0.5 | The verdict gave both figures and the route. |
| Three zones, with a store server frozen, a manager dead, and that manager back with no disk | The forecast named a fatal zone within 5 s, and cleared once the member had caught up. |
| Two managers dead, and the advice of `status` followed to the letter | The cluster served again. |

## Findings

- With every server of a shard dead, the forecast still blamed the loss of one zone.
- By reading, the advice for a group with no member left names a `recover`. That command was run, and is refused.
- By reading, the advice tells the operator to bring back managers that are back and empty, and names no address if all answer.

## Replaced tests

The tests that were deleted with the support for v0.7.0 concern only members of that release. The test that no member follows managers which a revoked admin founded gave way to a stricter one,
in which the managers refuse the founding. The migration of an older log was only read. A cluster of v0.6.0 [opened through it](check-earlier-releases.md), but had no settings to seal.
