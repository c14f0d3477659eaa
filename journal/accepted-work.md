# Timers against the routes' own, and when green may begin

## Timers

**Problem.** An outside check saw `drain` kill a 105 s request on a route with `Timeout(10m)`, at 92 s. Every `time.Second`, `Minute` and `Hour`
in the product was then read against a route timeout of 24 hours (model-labelled).

| timer | was | is |
| --- | --- | --- |
| the supervisor's kill after SIGTERM | 90 s | the longest route timeout and 90 s; only 90 s once the version is retired |
| a process's lease, once its node closed the supervisor | not renewed, so at most 10 s | renewed until it exits |
| a stopping process's peers and shard map | frozen at its last orders | kept up to date |
| a stopping node's wait for requests | 60 s, and none for an HTTP/2 request whose client had gone | until they end, or the longest timeout and 2 minutes |
| systemd's `TimeoutStopSec` | 240 s | none |
| the proxies' read timeouts; nginx's send timeout; HAProxy's `hard-stop-after` | 10 minutes; 60 s; 15 minutes | 25 hours |

These already followed the route: blue's drain, a module's stop within a process, the ledger's claim and its expiry, a stream's deadlines, and a
link to a dropped peer. The rpc patience counts silence, and a slow handler is not silent. `drain` and `deploy` wait without limit.

**Options for the kill.**

- *A longer `exec.Cmd.WaitDelay`.* It is one line, but that field also bounds the wait for the output pipe after a crash. A child that held the pipe
  would have kept a crashed process from being restarted for a day.
- *The longest timeout and 90 s, and nothing else.* One WebSocket route with `Timeout(24h)` and one `Close` that hangs would block a drain for a day.
- *Kept:* that bound in the node, as a backstop that also serves programs already built, and 90 s in the process, counted from its last call.

**Open-ended streams.** A restart that waited for every event stream and WebSocket would take as long as their timeouts, which tend to be
the longest. They are already ended at each rollout, and their clients reconnect, so a leaving gateway counts them apart and does not wait for them.

**A wrong guess.** A stopping process reports its modules as running, and I meant to report them as busy, so that the planner would not send them work.
The planner already starts nothing where a copy remains, and `drain` would have returned while the request still ran.

HAProxy's `timeout client` was left at 10 minutes. With it set to 1 s, HAProxy 2.6 still passed on a response that came after 3 s, and one with a gap of 3 s.

On a real local cluster (`go test -C e2e -run LongRequests -long-request 135s`), a65e469 lost the request at 92 s in a drain and in a restart, and kept it
in a rollout. After the change all three passed with requests of 105 s and of 4 minutes, one run each.

## When green may begin

**Problem.** Orders say `Serving` once the cut is logged, 300 ms before its instant. A process took that for the cut, started `Background` and `Job`, and allowed writes.

- *The leader delays the orders until the instant.* A new leader does not know the instant, and the start would also wait for the dispatcher and the network.
- *The process is sent the instant.* Programs already built would go on starting early.
- *Kept:* the node shows `Starting` to its processes until its own right to green begins. The lease's invariant already says that every right
  to blue has ended by then, so no new reasoning about clocks is needed, and no message changes.

On a65e469 blue served a request that was sent 292 ms after the background work of green began. The simulation starts background work as soon as `Rights.Begun` allows, and fails if an older version is admitted afterwards.

## Settings

A deploy with no settings file used to mean no settings. Copying the serving ones when the command is given would undo a change of settings that is
queued ahead, and copying the queued ones would bring back settings whose rollout was aborted. So the manager copies them at the deploy's turn. The
command checks the build against those that it expects; if they turn out to be others and the build rejects them, green fails to start and is dropped.
