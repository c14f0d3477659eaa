# Secrets apart from versions

## The problem

Settings held keys, so a rollback that restored them could bring back a revoked one. The answer had been to merge the two files: keep the serving values, judge that rollback, ask a node which
values the binary rejected, and put values back in up to three more rollbacks. That was 716 lines and 14 bug files. Each step could cost a watch, and a release with a wrong address still went on serving,
because the runtime could not tell an address from a key.

## The rule

The operator says which is which. A file that begins with `secrets = "apart"` holds no secret's value, so a rollback restores it byte for byte. [The manual](../docs/settings.md) has the rest.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How does a program say that its secrets are apart? | A line in the file, which travels with the version. Such a line was always an error, so no stored file changes its meaning. | "It names some secret": a half-moved file would revive its other keys, and a program with no secrets could not say so. A flag of the cluster: it says nothing of the file that a rollback goes to. |
| Who fills in the values? | The leading manager, as it makes a version's orders. Nodes and builds of v0.8.0 see an ordinary file, and the hiding of settings covers secrets with no new code. | The library: older builds could not use secrets, and every place that hides settings would need a second source. |
| How? | It replaces the bytes of each string, found with the TOML library's parser. | Decoding and encoding again loses braces and the digits of decimals, which both have a meaning. The old merge needed its own writer for that. |
| Which value does a version get? | The latest that was set before it got its number. Numbers only rise, so no rollback can have an older value, and a new leader computes the same file. | Always the latest: a node restarts a version whose settings differ, so an election would restart the fleet. A copy for each version: one more record to keep in step. |
| When does a new value take effect? | `secret set` logs the value and a rollout of the serving build in one entry. | In running processes: a request could see two values, and modules read their settings once. |
| A name inside a longer text | Refused. | Only whole values are hidden in logs, so the bare token of `Bearer ${secret:x}` would show. |

A rollback does not adopt a standby whose secrets have changed. It starts afresh, which takes as long as a deploy.

## Files that still hold keys

The first plan was to refuse every rollback that would bring back a replaced text. But a deploy of a bad binary together with any changed address is rolled back today, and would then have gone on serving.
Running the old binary with the whole serving file was the second plan. That silently drops a setting which only the old binary takes.

So one step of about 25 lines remains: the earlier file, with each replaced string at its present value. It is used only where it yields no new mixture of the two files, or where the settings are the only thing that can be
the fault. Otherwise a new host could meet an old port. What this gives up is the automatic rollback of a deploy that changes the binary, a text and another setting all at once. That waits for an operator, unless the secrets are apart.

The second plan was tried again later, and [failed](restarts.md#the-earlier-binary-with-the-serving-settings).

The change removed the merge, its writer, the ladder of rollbacks, the nodes' service for asking a binary about settings, and the notice `settings_put_back`.

## Refusing the deploy

That step could still [serve a mixture, or revive a removed key](bugs/rollback-joins-new-texts-to-old-values.md). Every attempt had asked what to do once the release was bad, when nobody is there to ask. The operator is there at the deploy.

| Option | Result |
| --- | --- |
| Only stop the mixing | Bad releases that v0.9.0 undoes would go on serving. |
| Refuse every deploy that withdraws a text | No such file could rotate a key, even in an emergency. |
| A flag that says which texts may come back | It would repeat, at each deploy, what one line of the file says for good. |
| **Refuse a judged deploy that no rollback could undo** | Chosen. A rollback serves the earlier file, or the serving one if only its texts differ. |

**The cost.** A program without the line must add it, in a deploy of its own, before it changes an address along with another setting. A rollback by hand across such a deploy, which v0.9.0 or `--judge-for 0` let through, needs `--with-settings`.

**What is left.** A bad deploy that changes nothing but texts waits for an operator, as it did before. So does a deploy that managers of v0.9.0 cut to, and that is judged bad after their upgrade, if it would now have been refused.
