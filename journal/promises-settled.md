# Where the manual promised less than the brief, or contradicted itself

A model that went through [the promises of v0.7.0](promises.md) again found 52 such places. Each stands here under the label that it gave. The judgements are model-labelled.

## The system was fixed

| Label | The gap | Now |
| --- | --- | --- |
| GAP-6, GAP-6b, GAP-110 | A majority of old disks, or an older database, served on unnoticed. | The shard [stops if anyone alive knows better](bugs/old-disks-lose-writes-unnoticed.md), and [other shards withhold their replays](bugs/stopped-shards-writes-replay-as-done.md). See below for a loss that leaves no witness. |
| GAP-1b | The restore of a file lost keys unasked. | It [needs `--accept-data-loss`](bugs/file-restore-repeats-request-unasked.md). |
| GAP-103 | The manual's set-up let callers behind a proxy share an address. | A retry must repeat the addresses that any proxy has reported, named or not. |
| GAP-104 | The store's unit could not write a backup. | [It can](bugs/store-unit-cannot-write-backup.md). |
| GAP-105 | The backup's age was undefined, and its end raised no alert. | The age is that of the last instant that can be restored, and [an alert notices the end](bugs/ended-backup-alerts-nobody.md). |
| GAP-106 | A rehearsal could spoil the real backup. | [A restore at new addresses must say which it is](bugs/unforgotten-rehearsal-shares-target.md). |
| GAP-108 | Some commands were logged only as they ended. | [The server logs each request before it runs](bugs/own-client-leaves-no-audit-entry.md). |
| GAP-109 | A viewer read a program's errors and a record's key. | It sees neither [the errors](bugs/viewer-reads-last-log-line.md) nor [the key](bugs/viewer-reads-contended-key.md). |
| GAP-113 | State that was set aside was deleted, though it might be the only copy. | [It is kept](bugs/set-aside-state-is-deleted.md). |
| GAP-117 | The HAProxy file had no timeout for its checks. | It has one of 3 s. |
| PGAP-2 | Calls side by side lost a change. | [The transaction fails](bugs/parallel-calls-lose-change.md). `Peek` stays: a program asks for a stale read by that name, and `Get` is linearizable. |
| PGAP-3 | A GraphQL error committed an Atomic route. | [It aborts](bugs/graphql-error-commits-atomic-route.md). |
| PGAP-6 | A keyed `PUT` ran at two hosts. | [It runs once](bugs/redirected-put-runs-again.md), unless its work was outside the store, which is a known issue. The comment on `Error.Key` now gives the key's life. |
| PGAP-11 | A shorter expiry acted after the cut that lengthened it. | The longer one applies from the cut on. |
| PGAP-12 | A schedule skipped times with no report. | [They are reported](bugs/schedule-skips-times-silently.md). |
| PGAP-13 | A job's former run was stopped only from writing to tables. | Counters, tasks and `Settle` refuse it too, and the manual says so. |

## A sentence was wrong

| Label | The sentence | Now |
| --- | --- | --- |
| GAP-18 | Adding a field "fails no request". | The page adds that the fields of all versions count toward a record's size. |
| GAP-114 | The help of `rollback` left out two rules on settings. | It has them. |
| GAP-115 | A bad build gets "one lease in all". | That time begins when its requests have ended. |
| GAP-116 | The page on leases did not say that a zone which is cut off refuses sooner. | It does. The brief asks only that it stop by the lease's end. |
| GAP-119 | A notice and a link were missing. | Both are there. |
| PGAP-4 | `failed` invited a new key with no warning. | The page says that the part which ran is then repeated. |
| PGAP-5 | An Atomic route "leaves no doubt". | That holds while answers are kept, as the other page already said. |
| PGAP-7 | The advice on `Patience` hid that it ends the wait for a running request. | The page says so, and how long to make it. |
| PGAP-8 | Placement "never changes what a call means". | The package's comment names the three limits that differ, as the manual did. |
| PGAP-9 | A comment said that a renamed field needs a conversion. | It is a new, empty field, which `deploy` questions. |
| PGAP-14 | Detached work is whole "unless the process crashes". | A lost lease or a failing store also stops it, each with an error. Work that must finish is a task. |
| PGAP-15 | The comment on `ErrUnknown` left out successes. | It gives the manual's rule. |
| PGAP-16 | One page refused a replaced version's writes at once. | Both say that this comes when the rollout ends, since its last requests must still write. |

## No system could do more

| Label | What the brief seems to ask | Why not |
| --- | --- | --- |
| GAP-1 | At most once for any retry | Without a key, a retry and a second, equal order are the same bytes. Keeping every key for ever takes unbounded room, so the operator sets the time. |
| GAP-2 | Only "returned" or "failed" | A process that dies just before an outside effect, and one that dies just after, leave the same trace. To call both `failed` would be a wrong answer. `unknown` is the brief's report of failure for that case. |
| GAP-4 | Every unserved call is retryable | A call sent to a silent machine may have run, so a retry could break "at most once". A value that is too large, or an endless recursion, would fail again. |
| GAP-5, GAP-5b | Service with any minority lost, whatever else restarts | A has crashed and B is down. If A's disk is its own, A and C have every decision. If it is an old copy, only B has the last. C and A see the same in both cases, and the rule is that an old disk never votes. |
| GAP-6 (the rest) | Noticing a loss with no witness | If everything that knew of a write goes back with it, the cluster is in a state that it really had. After a loss that the operator has accepted, the lost half of a transaction exists nowhere. |
| GAP-7 | Leases with no assumption on clocks | A process that is cut off has only its clock. It cannot stop a goroutine either, so the gateway withholds the answer and the store refuses the write. |
| GAP-3 | No answer of N after one of N+1 | A replay that ran on N+1 would run twice. A rollback is a new version, and has to run the earlier code to be of use. |
| GAP-101 | No older build after the managers are restored | The later build was lost with them. It is a loss of a majority, which the brief excludes, and the number still rises. |
| GAP-8, PGAP-10 | Checks of all shared data | The runtime does not see the program's own database, and cannot decide what two builds' marshalling methods do with every value. |
| PGAP-1 | No refusal in any change of schema | An old version cannot read a value that its type cannot hold, and an index that is being filled lacks records. The brief prefers a refusal to a wrong answer. |
| GAP-10, GAP-10b | The best layout at once | Two programs that differ only in whom they call look alike until they have had requests. A fleet with no spare memory could regroup only by closing modules that serve. The README lists the first as a known issue. |
| GAP-118 | A new node finds managers that have all moved | It knows only the addresses in its file. Host names or spares at those addresses lead it on. |

## Still open

| Label | The gap | Where it stands |
| --- | --- | --- |
| GAP-9 | The full fleet was shown only with two cores for each machine. | This is a goal of speed, which the README reports as it was measured. |
| GAP-11, GAP-102 | Calls to a module's only replica were refused while it moved. | They now wait, except [those from its own process](bugs/only-replica-awaits-its-own-successor.md). A stream with no end must be ended for a rollout to finish. |
| GAP-12 | A fleet might not recover from an overload. | See the README's known issues. |
| GAP-111, GAP-112 | A database's restart under v0.6.0 could stop a shard, and a large shard's removal took too much memory. | See the README's known issues. |
| GAP-107 | Restored managers accepted a credential that was revoked after their backup. | They now [ask the store first](bugs/restored-managers-accept-revoked-credential.md). For a silent store, see the README's known issues. |
