# Errors inside a 200

**Problem.** The manual admitted two wrong results. After a write ended unknown, a GraphQL handler's error came in a 200, so the outcome was `done`
and the client was invited to repeat the write. A Connect stream behind compressing middleware did the same. And a handler's own `UNAVAILABLE`
survived in the last message of a gRPC-Web or Connect stream, where clients take it to mean that nothing ran. The options were weighed by argument.

| when an answer below 400 gives way to `unknown` | why not |
| --- | --- |
| When its body looks like an error | Each protocol needs a parser, and the next one fails open. |
| Whenever anything is in doubt | A handler that leaves a call running in the background would fail every time, with no fault. So would a page with an optional call. |
| Never, but the header says `unknown` | A stock GraphQL or Connect client reads only the body. |
| **When the body of a 200 is written after an `ErrUnknown`, unless the request is a read or the handler calls `Succeed`** | Chosen. |

Only 200 is ambiguous, since no protocol reports an error as 201 or 303. What was written before the `ErrUnknown` cannot report it, so a handler that
cancels its spare calls as it returns is not affected. The cost is that a `POST` which tolerates an unknown call must now say so. Until it does, it
gets `unknown`, which is safe, and its log and `placewell why` name `Succeed`.

A reply between processes had one flag for "a call ended unknown" and "a call is still running". Under this rule a background write would then have
failed its request only if its method ran in another process, so those are now two flags.

For `UNAVAILABLE`, the agent already held a stream's last message, and now rewrites its code. It decodes `grpc-web-text` for that. Rather than learn
each compression, it hides from the handler those offers of the client that it could not read.

Tests: `TestAnErrorGivesWayToAnUnknownOutcome`, `TestAStreamHidesNoUnknownAndSaysNoUnavailable`, `TestASuccessWithAWriteStillRunningIsDone`.
