# The outside cases after the fixes of lost data and wrong answers

All 368 cases ran once on a crowded host, on the code of just before the last dozen fixes. Those fixes each had their nearest cases run again. 347 were right, three of them at a second run once the host was quieter and had a module that one needed.

| Cases | Result |
| --- | --- |
| Thirteen at the limits, `restart-beside-hung-disk-stops-shard`, `second-crash-in-zone-loss-stops-shard`, `stopping-nodes-quit-before-successors-open` | Wrong in that run. Ten have been fixed since, and each then passed once. The slow shard's is better, but does not pass dependably. The four on copied tables and the stopping nodes' are still wrong. Each of those six has an expected failure and a row in the README. |
| `automatic-rollback-revives-rotated-key` | Right in that run, and outdated since, because its deploy is now [refused before the cut](secrets-apart.md#refusing-the-deploy). A copy that does as the error says passes. |
| `put-does-not-stream-behind-proxies` | Right for HAProxy, and still wrong for nginx. |
| `copies-overload-fleet-without-end` | No verdict on the crowded host. It was right in two runs on cores of its own. |
| `gob-argument-changes-task-id` | Outdated, since the send is now refused. A copy that accepts the refusal passes. |
| `erased-field-survives-in-removed-struct` | Outdated, since it counts erased values in an export, which no longer shows any. A copy that looks in the store passes, and fails on v0.7.0 as the original does. |
| `copys-retrying-goroutine-writes-for-real` | Outdated, since the context of `open` no longer writes even for real requests. A copy that keeps an ended request's context passes. |

`removed-field-is-never-swept` still passes, but it too reads an export, and so no longer shows that the store has lost the value.
