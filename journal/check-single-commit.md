# A check of the commit path's fixes, and of the upgrade from v0.9.0

A model that wrote none of the changes tried them on real processes, at 224df079.

## What it found

**The broken connection at a cut-off gateway is a regression for clients that resend** (withheld-outcome-is-resent-and-refused). curl on a kept connection takes the silent close for an idle connection's end, and resends.
The same gateway has lost its lease by then, and refuses. So one keyed `POST` that committed is told 503 `refused`, directly and behind HAProxy, where v0.9.0 says 504 `unknown`.
The refusal is true of the hidden second attempt, and nothing runs twice under that key, but the caller never learns of the first. A 504 with no outcome header would avoid it, as it does behind nginx.

Smaller things:

- "Upgrade Placewell" in docs/upgrading.md still describes the step from v0.8.0 to v0.9.0. docs/tasks.md says that keys work from v0.9.0, and they need v0.10.0.
- A keyed send to a shard of v0.9.0 is refused with "transactions, counters and tasks wait until the managers have raised the format". Only keyed tasks do.
- A request for a refused build of v0.7.0 is still held for 3 s before its 503. The health check fails at once.

## What held

- **A cut-off gateway.** 36 pairs of key and route were tried: first attempts and retries of done keys, plain and Atomic, by curl and the Go client, directly and behind both proxies. Each ran once, and got `done` after the cut healed.
  No done key was told `unknown`. The Go client said "may have run" of every first attempt. A deploy afterwards drained in 7 s.
- **The one commit path.** 52 endings (failures, panics, shortages, overflows, limits, long answers, remote calls, spoiled reads) were sent with a key, with a marked key, with none and through `Atomically`, and compared with v0.9.0.
  The only change of outcome is the intended one: a failure whose read was spoiled gets 409. Replays agreed, and no cause leaked. With a build of v0.9.0 or v0.8.0, an unkeyed request still gets 500, since that fix is in the library.
- **Half-upgraded clusters.** Members were upgraded one at a time under load, in chosen or random orders. The checker of transactions passed three times (25,128 transactions), with builds of v0.9.0, of v0.8.0, and of this release over old store servers.
  The checker of tasks, scans and indexes passed with the same three, beside deploys and rollbacks. That of copied tables passed with a build of v0.9.0, and with a new one over old store servers.
  Two more runs are void: they restarted most of a shard before any manager, and those servers refused to start, as documented.
- **Keyed tasks on a mixed store.** They are refused by an old shard with nothing of their transaction written, and work on an upgraded one.
- **The backup's file.** It says 5 during an upgrade and 6 afterwards. The old command refuses both, and an upgraded shard refuses the old command, whose earlier file stays. The new command restores 3, 5 and 6, and refuses old servers.
- **Cancelled tasks.** Lists were exact after cancelling 2,500 waiting tasks, 1,500 behind a running one, and a failed head. The status agreed at the next look, 12 s later. Cancelling 40 keys of large tasks in one transaction jammed nothing.
- **A refused build.** `status` names it, a new deploy replaces it, and a rollback to it is refused.
- The cases task-drop-misses-staged-commit, slow-transaction-expires-early and restored-file-calls-committed-request-aborted pass.
  By reading, a lock that a new leader takes and a leader of v0.9.0 resolves leaves an undated row, which expires late and never early.

## The replaced tests

| Test | Verdict |
| --- | --- |
| TestARepeatAtAGatewayThatIsCutOffIsRefused | Its successor is as strict, and covers Atomic routes too. It requires the silent break, so it must change with the find above. |
| The sabotage commit-misses-a-receipt | It is surer. The patch applies, and its test failed 10 times in 10 with the same change, and passed 5 in 5 without. But nothing now shows that the audit can notice a missed receipt. |
| The port of full-store-refuses-cancel | It is stricter, by reading. It requires both cancellations to succeed. |

## Not tried

It did not try browsers, HTTP/2 or TLS at the cut-off gateway, the 406 for trailers, or a newer HAProxy. Nor did it try PostgreSQL shards, a full disk, kills during an upgrade, a return to the old binary halfway, or the three replaced tests of old builds.
