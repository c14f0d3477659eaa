# A check of the fixes to the proxy, to withheld outcomes and to tasks

A model that wrote none of these changes tested them on real processes, with HAProxy 2.6.12 and 3.6-dev2.

## What held

- Under each HAProxy, 4,200 mixed requests were sent through it, through nginx and directly, while processes died, nodes stopped, versions were deployed and HAProxy was reloaded. The checker found no broken promise.
- A node was killed under 60 clients' POSTs of 100 bytes and of 200 kB, with and without a reload just before. Every broken request got a 502, and none ran twice. A burst of 4,400 POSTs was served whole, and six reloads in six seconds failed none.
- Under 2.6.12, none of 46,002 bookings failed beside uploads that were turned away with a whole, a flushed or a 300 kB answer.
- The case of the withheld outcome passes. The fix to an attempt's own answer was only read, and no fault was seen in it.
- Kept, changed, new and returning schedules each sent a time once, through deploys near the minute, a rollback, a build of v0.9.0, frozen nodes and a store that was down at the cut. After a restore to before a schedule changed, the times that had run were held.
- 160 keyed tasks gave up through 22 s without a store and a killed process. Each ran once and in order, each was replaced exactly once, and the module's own writes went on afterwards.
- A refused deploy's `task drop` commands work as printed. Cancelled tasks do not block a deploy, and `tasks_stranded` comes and goes.

## What was found

- **POSTs can deadlock HAProxy, which is a regression.** If it is reloaded while `placewell haproxy` is down, and more clients POST than it has connections, it serves nothing, even 40 s after the command is back. v0.9.0's file serves on. The case is posts-deadlock-restarted-proxy.
- **The second pass costs more than half of the throughput at the limit on connections.** With 1,500 clients and about 1,000 connections, 2,464 POSTs were served in 5 s and 50,396 refused. v0.9.0's file served 14,076 and refused none.
- **A refused POST of 64 to 128 KiB is no longer resent,** even on a fast link, which v0.9.0 promised. This was shown with stand-ins for the gateways, and one more condition in the file fixes it. The case is proxy-no-longer-resends-100kb-post.
- docs/http.md still has the old sentence "A gateway breaks one itself if it loses both…" directly after its replacement.
- A build of v0.9.0 whose schedule is deployed again still runs a time at which it was absent, since that logic is in the build. It did so here for a schedule that it had had before.

## Tests that were replaced

- The two tests of a key that cannot be traced are as strict as before. They now ask for exactly a 502 with no outcome over HTTP/1, and still for a reset over HTTP/2.
- The two tests of uploads that were overwritten are back byte for byte, and the tests that had overwritten them were moved unchanged.
- The helper `follow` waits for more than it did, and asserts no less.
- The scenario of keyed tasks now expects three held tasks and one waiting. It is as strict, since it is still an exact count, and it agrees with the scenario's own earlier drop of three held tasks. These verdicts are by reading.

## What was not tried

No browser, TLS gateway, HAProxy between the two releases, throttle, stale health check or large plan was tried. Nor were managers or nodes of v0.9.0, `OnGiveUp` on a full store, or tasks that are sent between a deploy's command and its cut. Cron's Sunday was only read.
