# Promises

This lists the promises of the brief and of Placewell's manual for v0.9.0, at commit 54b05322. The list is model-labelled: a model
extracted and worded each line. Where a line and its source differ, the source counts. [check-promises](check-promises.md) says which were checked on a running system.
Each line has a stable id, the promise, and its source. Benchmark figures are left out. Read each promise with the exceptions in section (1), and with the [known issues](../README.md#known-issues).

A line that says v0.9.0 was written from today's manual. The others are from v0.7.0, or from v0.5.0 if they cite a heading, which may have moved to another page.
Those on versions, keys, HTTP, tables, transactions, tasks, zones, backups, deploys and recovery were read beside today's manual, and rewritten where it says something else.
**These were not:** the sections on values, indexes, PostgreSQL, placement, the faults of modules, credentials, limits, observability, the test library and installing, and most of sections (1) and (2).

These ids are retired, since they no longer apply: HTTP-47, ASM-45, GAP-13, GAP-15, GAP-16, GAP-17, GAP-21, GAP-22, GAP-24, GAP-25, GAP-30, GAP-31, GAP-32, GAP-33, GAP-19, HTTP-21, HTTP-25, HTTP-27, DEP-19, DEP-21, ASM-65.

## The brief

- **BRF-1** A developer writes one modular program, and the runtime alone decides which modules share a process and which talk over the network. (the brief, opening)
- **BRF-2** The system can run a program of 45 modules on 600 machines at 250,000 requests a second, with a new version four times a day. (the brief, opening)
- **BRF-3** Chatty modules are grouped, so that hot call paths stay in one process. (the brief, opening)
- **BRF-4** All 600 machines are upgraded without any request touching two versions. (the brief, opening)
- **BRF-5** One binary contains every module, and each copy runs only the modules that a global manager assigns. (the brief, design paragraph)
- **BRF-6** An agent inside each process starts and stops modules and reports call traffic. (the brief, design paragraph)
- **BRF-7** Upgrades are atomic blue/green rollouts in which traffic is pinned to a whole version. (the brief, design paragraph)
- **BRF-8** The system can be tested on up to 1,000 small Linux machines, many nodes to a machine, with synthetic modules that reproduce Larkspur's call graph and load. (the brief, design paragraph)
- **BRF-9** Placement avoids splitting a chatty pair of a 30-call booking across the network. (the brief, Failures that only appear at scale)
- **BRF-10** Shifting traffic does not cause re-placement that costs more than it saves. (the brief, Failures that only appear at scale)
- **BRF-11** A rollout runs two full fleets side by side, with 2-second requests in flight and 10,000 new ones every 40 ms. (the brief, Failures that only appear at scale)
- **BRF-12** Old-version requests can correctly read shared data that new-version code wrote. (the brief, Failures that only appear at scale)
- **BRF-13** Every module call within a request runs on the same version. (the brief, What the system promises)
- **BRF-14** A call that its version cannot serve is refused with a retryable error, and is never sent to another version. (the brief, What the system promises)
- **BRF-15** Once any client receives a response from version N+1, no request that starts later is served by version N. (the brief, What the system promises)
- **BRF-16** An accepted call is executed at most once, across re-placement, crashes and retries. (the brief, What the system promises)
- **BRF-17** An accepted call's result is returned or reported as failed, never silently dropped. (the brief, What the system promises)
- **BRF-18** Placement and rollout state survives the loss of any minority of manager replicas. (the brief, What the system promises)
- **BRF-19** A process cut off from the manager stops serving once its lease expires. (the brief, What the system promises)
- **BRF-20** Re-placement and rollouts may be delayed and requests refused, but no request is answered wrongly. (the brief, What the system promises)
- **BRF-21** The system itself is written in Go. (the brief, last paragraph)

## Versions and cuts

- **VER-1** Every call in a request runs on one version, or is refused. (docs/guarantees.md, The promises)
- **VER-2** Once any client has a response from a version, no later request (other than a replay) is served by an older one. (docs/guarantees.md, The promises)
- **VER-3** A fault may delay or refuse work, but never changes an answer. (docs/guarantees.md, The promises)
- **VER-4** Without a fault, overload, breaking schema change, write that would drop another version's data or conflict between transactions, no request fails, even during rollouts, moves and upgrades of Placewell. (docs/guarantees.md, v0.9.0)
- **VER-5** A faulty machine fails only the requests that touch it, if other machines have replicas and room. (docs/guarantees.md, The promises)
- **VER-6** Service returns by itself when a fault heals. (docs/guarantees.md, The promises)
- **VER-7** A version's number only rises, and names one binary and its settings; a rollback is a new, higher number. (docs/rollouts.md, Deploying)
- **VER-8** Every gateway switches to a new version at one instant, the cut. (docs/rollouts.md, Deploying)
- **VER-9** A starting version cannot write shared data. (docs/rollouts.md, The steps of a rollout)
- **VER-10** The cut is set for under a second ahead once the version is ready. (docs/rollouts.md, The steps of a rollout)
- **VER-11** After the cut, the old version finishes its requests. (docs/rollouts.md, The steps of a rollout)
- **VER-12** The cut does not wait for machines whose leases have ended, and waits only a few seconds for the slowest tenth, unless the others lack the CPU. Their gateways then forward requests. (docs/rollouts.md, v0.9.0)
- **VER-13** Gateways hold requests for only a few milliseconds at the cut. (docs/rollouts.md, Leases)
- **VER-14** With a gateway unreachable or just restarted, the cut and the drain each wait at most 12 s. (docs/rollouts.md, Leases)
- **VER-15** A connection to a process proves its version and incarnation, so a call cannot reach another version. (docs/architecture.md, A request)
- **VER-16** The gateway reads its lease before pinning a request and again before replying. (docs/architecture.md, A request)
- **VER-17** No version serves before its cut. (docs/trial.md, What is checked)
- **VER-18** `Version(ctx)` is the number of the version that runs the work, or 0 for a context that is not the runtime's. (context.go, Version)
- **VER-19** `OlderVersionsGone` is true only when every listed machine has said that its older processes have exited; a machine that is down, or restored managers, keep it false. (docs/rollouts.md)
- **VER-20** `Background`, `Job` and table writes never start before the cut. (CHANGELOG.md, v0.5.0 Fixed)
- **VER-21** A rollout ends only once the old version can neither serve nor write to a table. (docs/rollouts.md)

## Calls and values

- **CALL-1** `Call` runs the method at most once, on the caller's version, and the caller gets a result or an error. (method.go, Call; docs/guarantees.md, The promises)
- **CALL-2** Placement never changes what a call means: copies, errors, panics, deadlines, cancellation and metadata are the same locally and remotely. (doc.go)
- **CALL-3** An unbound method, unsupported type, bad route or wrong setting is an error at start-up, and stops a deploy. (docs/programming.md, Writing a program)
- **CALL-4** Arguments, results and errors are copies, also in a local call. (docs/programming.md, Calls)
- **CALL-5** With an error, the result is the zero value. (docs/programming.md, Calls)
- **CALL-6** A method's panic is logged, and the caller's error matches `ErrPanicked`. (docs/programming.md, Calls)
- **CALL-7** A method's context has the caller's deadline and cancellation; a call that outlasts it matches both `ErrUnknown` and the context's error. (docs/programming.md, Calls)
- **CALL-8** Modules may call themselves and each other. (docs/programming.md, Calls)
- **CALL-9** Context values are hidden from the method. (docs/programming.md, Calls)
- **CALL-10** A remote deadline comes early only if the clocks differ, and by at most an eighth. (docs/programming.md)
- **CALL-11** A local method that ignores its context does not keep its caller past a deadline that the caller set, and the client is answered on time either way. (docs/programming.md, Calls)
- **CALL-12** A call whose error matches `ErrRefused` never started, and other replicas were already tried. (docs/programming.md, Calls)
- **CALL-13** A call whose error matches `ErrUnknown` ran at most once, and is never sent again. (docs/programming.md, Calls)
- **CALL-14** A refusal that a method returns to its caller no longer matches `ErrRefused`, but `Retryable` is true for it. (docs/programming.md, Calls)
- **CALL-15** A call nested over 1,000 deep, or beyond 8,192 calls of one recursion from one process, is not started and matches `ErrRecursion`, which is not `Retryable`; the recursion's other calls fail likewise until it unwinds. (errors.go, ErrRecursion)
- **CALL-16** Endless recursion neither kills a process nor fills its memory, and a deadline does not grow by the call's time on the network. (CHANGELOG.md, v0.5.0 Fixed)
- **CALL-17** Metadata reaches a context's calls and the calls that they make; an unset key reads as "". (context.go, WithMetadata)
- **CALL-18** Keyed calls, and `KeyParam` requests, with one key reach one replica, unless its owner is busy or slow. (method.go, BindKeyed; route.go, KeyParam)
- **CALL-19** A local copy and a remote encoding give the same value, with no tags or generated code. (docs/values.md, Supported types)
- **CALL-20** Floats keep their bits; nil and empty slices, maps and pointers stay distinct; spare capacity is dropped. (docs/values.md, Supported types)
- **CALL-21** Unexported fields, generic and recursive types are copied, so `big.Int` and `sql.NullString` work. (docs/values.md, Supported types)
- **CALL-22** A time loses its monotonic reading, `Local` is UTC on every machine unless the program sets it, and a named zone keeps its rules or fails the call. (docs/values.md, v0.9.0)
- **CALL-23** Protobuf messages keep oneofs and unknown fields, and a set extension fails the call. (docs/values.md, Supported types)
- **CALL-24** Types with `MarshalBinary` or `MarshalText` and the inverse travel. (docs/values.md, Supported types)
- **CALL-25** Interfaces other than `error`, functions, channels, `uintptr` and types of `sync`, `unique` and `weak` stop the program at start-up, with the path to the field. (docs/values.md, Supported types)
- **CALL-26** Two pointers to one thing arrive as pointers to two, and a cycle fails the call. (docs/values.md, Supported types)
- **CALL-27** `errors.Is` and `errors.As` answer for a call's error as for the original if the target is declared or built in, through wrapping, joining and any number of calls. (docs/values.md)
- **CALL-28** `Timeout` and `Temporary` cross with every error. (docs/values.md)
- **CALL-29** `errors.As` gives the receiver's own sentinel or a new copy, and the fields of an undeclared error are never read. (docs/values.md)
- **CALL-30** A question about an undeclared error that the original may have matched panics and says what to declare, in every layout. Otherwise the answer is false. (docs/values.md)
- **CALL-31** That panic is logged even if recovered, ends the request as `Fail` would, raises `undeclared_error` and fails a `placewelltest` test. (docs/values.md)
- **CALL-32** A declared type that cannot travel stops the program at start-up, unless it has `ErrorTypeVia`; a declaration after `Main` panics. (docs/values.md)
- **CALL-33** A map in a contract whose keys hold times or pointers is refused at start-up. (CHANGELOG.md)

## Idempotency keys and the Go client

- **KEY-1** A request with an `Idempotency-Key` runs at most once, across gateways, crashes and versions. (docs/idempotency.md, Retrying safely)
- **KEY-2** A key may be bare or quoted. (docs/idempotency.md, Retrying safely)
- **KEY-3** The key is claimed durably before anything runs, and the answer is stored before the reply. (docs/idempotency.md, Retrying safely)
- **KEY-4** If the store cannot take the claim, the request is `refused`. (docs/idempotency.md, Retrying safely)
- **KEY-5** If the store cannot take the answer within 10 s, the request is `unknown`. (docs/idempotency.md, Retrying safely)
- **KEY-6** If the gateway dies, the key is `running` for the route's `Timeout` plus 10 s, then `unknown`. (docs/idempotency.md, Retrying safely)
- **KEY-7** After `done`, `failed` or `aborted`, a retry gets the same outcome or `refused`, until the answer expires or a generation begins. (docs/idempotency.md)
- **KEY-8** A request whose every attempt was refused has no effect. (docs/trial.md, What is checked)
- **KEY-9** The client adds a key to every request but GET, HEAD, OPTIONS and TRACE, and never takes a new key. (docs/idempotency.md, The Go client)
- **KEY-10** For a minute (`Patience`) it retries refusals, broken connections and a proxy's server errors and timeouts, and begins no such retry over 90 s after the first attempt. (docs/idempotency.md)
- **KEY-11** It resumes a keyed answer that breaks off. (docs/idempotency.md, The Go client)
- **KEY-12** By default it waits for as long as the key is `running`. (docs/idempotency.md, The Go client)
- **KEY-13** It counts its retries in `Retry-Attempt`. (docs/idempotency.md, The Go client)
- **KEY-14** It returns a response only for `done`, `failed`, `aborted` with 500, or a rejection when no attempt ran, and `ErrAborted` for an `aborted` 409. (docs/idempotency.md)
- **KEY-15** `client.ErrRefused` means that no attempt ran anything. (docs/idempotency.md, The Go client)
- **KEY-16** `client.ErrUnknown` means that an attempt may have run, and `*client.Error` has the key and request ID. (docs/idempotency.md, The Go client)
- **KEY-17** `client.MayHaveRun` is false only for `ErrRefused` and `ErrAborted`. (docs/idempotency.md, v0.9.0)
- **KEY-18** A key used with other credentials, and any failure to follow a keyed redirect, gives `ErrUnknown`. (client/transport.go, package, errors and Transport)
- **KEY-19** The zero `Transport` works, is safe for concurrent use, and uses a key that the caller set. (client/transport.go, package, errors and Transport)
- **KEY-20** No attempt begins after an explicit `Patience` has passed or the context has ended. (client/transport.go, package, errors and Transport)
- **KEY-21** `Error.RequestID` is that of the first attempt told unknown, else of the last that a gateway answered, else empty. (client/transport.go, package, errors and Transport)
- **KEY-22** `SettleToken` is "" without a key, and otherwise names one run of one caller's request. (settle.go, SettleToken)
- **KEY-23** After `Settle` returns true, the caller's retry gets that answer as `done`, and the first settled answer stands. (docs/idempotency.md, Settling an unknown request)
- **KEY-24** `Settle` returns false and changes nothing if the request has its own answer or its key expired. (docs/idempotency.md, Settling an unknown request)
- **KEY-25** `Settle` returns `ErrStillRunning` while the request may store its own answer, and calling again after any error is safe. (docs/idempotency.md, Settling an unknown request)
- **KEY-26** A settled answer is replayed only to the request's own credentials, for `--keep-answers` from then. (docs/idempotency.md, Settling an unknown request)
- **KEY-27** Once a handler has taken a token, `Fail` or a panic gives `unknown`. (docs/idempotency.md, Settling an unknown request)
- **KEY-28** examples/settle survives a crash between any two of its steps. (docs/idempotency.md)
- **KEY-29** An answer goes only to its caller: a replay needs the same method, path, query, body, site and every header and trailer, bar the listed exceptions. (docs/idempotency.md)
- **KEY-30** Transport, proxy, trace and retry headers, balancers' and analytics cookies, up to six cookies that the answer added, their order and the HTTP version may change. (docs/idempotency.md, Who gets a replay)
- **KEY-31** Any other request gets `mismatch`, with `Placewell-Mismatch` of `request` (method, URL or body) or `credentials` (headers). (docs/idempotency.md, Who gets a replay)
- **KEY-32** `AttemptHeader` and `AttemptCookie` let a header or cookie change, and `CredentialHeader` makes one a credential, on every route. (docs/idempotency.md)
- **KEY-33** With `CallerHeader`, each value has its own keys, and only the site is compared. A key belongs to the header under which it was first used, and never runs again after a change of it. (docs/idempotency.md)
- **KEY-34** An answer is replayed for 10 minutes (`--keep-answers`) from the end of the first attempt; a later retry is told `unknown` and does not run. (docs/idempotency.md, Retention)
- **KEY-35** A key is kept 6 hours (`--keep-keys`) from the end of the first attempt; a later retry runs as new. (docs/idempotency.md, Retention)
- **KEY-36** A retry of an answer over 512 KiB, or of an upgraded connection, is told `unknown`. (docs/idempotency.md, Retention)
- **KEY-37** A key takes 32 bytes in each copy of the store, plus the engine's overhead. (docs/idempotency.md)
- **KEY-38** One key covers a chain of redirects, and each method and URL in it runs at most once. A redirect that changes only the scheme, host or port gets `mismatch`. (docs/idempotency.md, v0.9.0)
- **KEY-39** After 307 or 308 the next hop may be the same method and body at the `Location`; after 301, 302 or 303 a GET or the same method there; after any redirect of a non-GET, any GET. A failure after a redirect is `unknown`. (docs/idempotency.md)
- **KEY-40** A hop may have new headers, and a request equal to an earlier hop is that hop's retry. (docs/idempotency.md, Redirects)
- **KEY-41** The gateway adds its headers to `Access-Control-Expose-Headers`, and its own answers repeat what the program allowed that origin. (docs/idempotency.md, Browsers)
- **KEY-42** Until it has seen that, it allows credentials only to a preflighted request, allows `*` to others, and withholds `TellCauses`. (docs/idempotency.md, Browsers)
- **KEY-43** A retry with no credential gets its answer only from the same address, which only a `--trusted-proxy` may report. One with a credential may come from anywhere. (docs/idempotency.md)
- **KEY-44** An answer for one site (host and port) is never replayed to another, and that request does not run. (docs/idempotency.md)

## HTTP behaviour

- **HTTP-1** Any gateway takes any request, over HTTP/1.1 or HTTP/2, in the clear or over TLS. (docs/http.md, HTTP)
- **HTTP-2** Every response has `Placewell-Outcome`, except a 400 or 431 for invalid HTTP, which ran nothing. (docs/http.md, Outcomes)
- **HTTP-3** `done` has the handler's status; `failed` is 500, `aborted` 409 or 500, `unknown` 504, `running` 409 and `mismatch` 422. (docs/http.md)
- **HTTP-4** `refused` ran nothing, and is 503 with `Retry-After`, or 400 or 413 for an invalid key or body. (docs/http.md, Outcomes)
- **HTTP-5** A `failed` request has stopped running. (docs/http.md, Outcomes)
- **HTTP-6** `Placewell-Version` names the version of this attempt, and a replay has `Placewell-Original-Version`. (docs/http.md, Outcomes)
- **HTTP-7** `Placewell-Retryable` is `true` if a refused call or an aborted transaction caused a failure, and `false` on a refusal that would be repeated. (docs/http.md)
- **HTTP-8** A handler's 503 is sent as 500, with `Placewell-Handler-Status: 503`. (docs/http.md, Outcomes)
- **HTTP-9** Other `Placewell-` headers and trailers are removed from requests and from handlers' answers. (docs/http.md, Outcomes)
- **HTTP-10** A path without a route gets `http.ServeMux`'s 404, 405 or redirect, as `done`. (docs/http.md, Outcomes)
- **HTTP-11** gRPC clients get `UNAVAILABLE` for a retryable refusal, `INTERNAL` for failed, `UNKNOWN` for unknown, `ABORTED` for running, and `INVALID_ARGUMENT` otherwise. (docs/http.md, Outcomes)
- **HTTP-12** A route's `Timeout`, 30 s by default, bounds a request, streams included. (docs/programming.md, Routes)
- **HTTP-13** If a call or write of the request was unknown or still runs, even a success is `unknown`. The exceptions are an unkeyed GET, HEAD or OPTIONS, a handler that called `Succeed`, and a goroutine that is meant to outlast the request. (docs/programming.md, v0.9.0)
- **HTTP-14** Any other HTTP or gRPC error is `unknown` if a call or write of the request was unknown or still runs, even if the program dropped the error, and otherwise `done`. (docs/programming.md, Routes)
- **HTTP-15** `Fail` or a panic is `failed`, or `unknown` if a call or write was unknown or still runs. (docs/programming.md, Routes)
- **HTTP-16** A failure's cause is not sent to the client unless a module has `TellCauses()`, when errors also name the machines that they crossed. (docs/programming.md, Routes)
- **HTTP-17** Each replica calls a `Mount`'s handler function once, when it starts. (route.go, Mount)
- **HTTP-18** Large bodies, `Flush`, server-sent events, trailers, WebSockets and gRPC work within the route's `Timeout`. (docs/http.md, Streams)
- **HTTP-19** A response is held until its handler returns, flushes or has written 256 KiB (8 KiB on a route with over 64 open requests and many slow clients); a later failure breaks it off. (docs/http.md, Streams)
- **HTTP-20** A response that was cut short never looks whole, and is never replayed as `done`. (CHANGELOG.md, v0.5.0 Fixed)
- **HTTP-22** A request waiting at the gateway has run nothing, and its `Timeout` has not begun. (docs/http.md, Overload)
- **HTTP-23** A short burst or stall refuses nothing. (docs/http.md, Overload)
- **HTTP-24** A request is `refused` after waiting about 3 s, or its `Timeout` if shorter, and then the newest go first. (docs/http.md, Overload)
- **HTTP-26** A hot key in the path, the first seven query parameters, a header or the first KiB of a body is limited separately. (docs/http.md)
- **HTTP-28** A route keeps its usual rate through a delay of about 850 ms, or 640 ms if it is sheddable and 1,270 ms if it is critical. It stops refusing within about 11 s of an overload's end. (docs/overload.md, v0.9.0)
- **HTTP-29** Retries counted by `Retry-Attempt`, gRPC, Envoy or Stainless get a quarter of the turns. (docs/overload.md, v0.9.0)
- **HTTP-30** `/.placewell/health` is 200 with a lease and a version, even in an overload. It is 503 while a new node opens its modules, while the node is cut off or its zone takes no work, and once it is told to stop. (docs/http.md, v0.9.0)
- **HTTP-31** With `method` (default GET) and `path`, it is 421 if most such requests would go to another machine, and 404 if no route matches. (docs/http.md, Health)
- **HTTP-32** Outside the listed cases, a handler and its client see what they would under `net/http`. (docs/http.md, Differences from net/http)
- **HTTP-33** A handler that panics, aborts, misses a write deadline or falls short of its `Content-Length` gives `failed`, or a break; its keyed retry gets `failed`, or `unknown` if the break interrupted a write. (docs/http.md, Differences from net/http)
- **HTTP-34** An HTTP/1.0 response without a length that breaks off is reset. (docs/http.md, Differences from net/http)
- **HTTP-35** A write past `Content-Length` returns `http.ErrContentLength`, also over HTTP/2. (docs/http.md, Differences from net/http)
- **HTTP-36** A flushed keyed response's last byte, and the head of a redirect or empty response, waits until it is stored. (docs/http.md, Differences from net/http)
- **HTTP-37** The body of a keyed request, or of known length up to 64 KiB, is read first, with any `100 Continue` sent by the gateway. (docs/http.md, Differences from net/http)
- **HTTP-38** When a client leaves or half-closes, a keyed request runs on, and any other over HTTP/1 is cancelled once it is 50 ms old. (docs/http.md, Differences from net/http)
- **HTTP-39** A handler cannot extend a deadline past the route's `Timeout`. (docs/http.md, Differences from net/http)
- **HTTP-40** A keyed stream that a stopping replica cancels is `unknown`. (docs/http.md, Differences from net/http)
- **HTTP-41** An HTTP/1 body stays readable after the handler writes. (docs/http.md, Differences from net/http)
- **HTTP-42** At `MaxBytesReader`'s limit, the connection closes only if more body is to come. (docs/http.md, Differences from net/http)
- **HTTP-43** 1xx responses reach only HTTP/2 clients. (docs/http.md, v0.9.0)
- **HTTP-44** `Hijack` gives a `net.Conn`, and returns `http.ErrNotSupported` over HTTP/2 or once a body is streamed. (docs/http.md, Differences from net/http)
- **HTTP-45** A form's temporary files are removed, even after a panic. (docs/http.md, Differences from net/http)
- **HTTP-46** The supplied HAProxy settings resend only what provably ran nothing, notice a stopping node within `--stop-notice`, and outlast any route's `Timeout`, also through a reload. (deploy/haproxy.cfg, comments)
- **HTTP-48** The supplied nginx settings resend only refusals and failed connects, answer 504 if the request may have run, and 503 only if nothing ran. (deploy/nginx.conf, comments)
- **HTTP-49** One overloaded route takes no gateway out of nginx's use, and a request's last three rounds go to three gateways in a row. (deploy/nginx.conf, comments)

## Shared tables and schemas

- **TAB-1** Every module, machine and both versions see the same tables, and each operation on one key is atomic, durable and linearizable. (docs/data.md, Shared data)
- **TAB-2** An error from `Update`'s function stores nothing and is returned. (docs/data.md, Operations)
- **TAB-3** The function gets a copy, its last run sees the true value, and it never runs after `Update` has returned. (docs/data.md, Operations)
- **TAB-4** A write whose error matches `ErrUnknown` was made at most once; after any other error nothing was written. (docs/data.md, Operations)
- **TAB-5** Writes are refused before a version serves, once the rollout that replaces it has ended, and on a machine without a lease. (docs/data.md)
- **TAB-6** An operation takes one round trip to the store, and `Update` and `Put` two if another process last saw the record. (docs/data.md)
- **TAB-7** One process combines a key's updates, and pipelines them for records up to 16 KiB. (docs/data.md, Operations)
- **TAB-8** `ErrDelete` deletes the record, and `Update` then returns the zero value and no error. (state/state.go, Table)
- **TAB-9** `Get` of a missing key gives the zero value and false, and `Delete` of one is no error. (state/state.go, Table)
- **TAB-10** Neither `Put` nor `Update` changes a field that only another version declares. (docs/schemas.md)
- **TAB-11** Records may hold booleans, numbers, strings, slices, arrays, maps, pointers, structs, `time.Time`, `big.Int` and types with binary or CBOR marshalling, and `cbor` or `json` tags rename fields. (docs/data.md, Types)
- **TAB-12** Complex numbers, functions, channels, interfaces, pointers to a pointer, slice or map, map keys holding a pointer or time, unexported or `-` fields, duplicate names, embedded pointers and inherited marshalling beside other fields stop the program at start-up, naming the field. (docs/data.md, Types)
- **TAB-13** A value reads back equal, with nil distinct from empty, whatever `omitempty` and `omitzero` say, and `IsZero` is never called. (docs/data.md, Types)
- **TAB-14** A stored time keeps its instant, its offset and its zone's name. (docs/data.md)
- **TAB-15** A write that would not read back fails: a cycle, a time outside RFC 3339, keys that marshal alike, a pointer to a null, or an `UnmarshalBinary` with a value receiver. (docs/data.md, Types)
- **TAB-16** A record has one form. Adding or removing a field needs no conversion, fails no request and can be rolled back; a missing field reads as zero. (docs/schemas.md)
- **TAB-17** With `From(up, down)`, the deploy is accepted and nothing fails in the rollout. (docs/data.md, Changing a schema)
- **TAB-18** A conversion must lose nothing: a write in the old schema that would not round-trip is refused, and names the field. (docs/schemas.md)
- **TAB-19** Records stay in the old schema, and a rollback is allowed, until the first deploy after the rollback window (an hour). (docs/schemas.md)
- **TAB-20** `From(up, nil)` needs `--allow-breaking`; old requests that meet a rewritten record fail and can be retried, and a rollback is rejected. (docs/data.md, Changing a schema)
- **TAB-21** A schema change with no conversion is rejected. (docs/data.md, Changing a schema)
- **TAB-22** A deploy or rollback is accepted only if its binary can read every record that the store may hold, and write it back whole. `--allow-breaking` never admits one that would misread. (docs/schemas.md)
- **TAB-23** A sweep rewrites each record that has an older schema or an erased field, goes on where it stopped, and names a record that it cannot convert. (docs/schemas.md)
- **TAB-24** Fields that a rolled-back version wrote stay in the record, and return with that version. (docs/data.md, Changing a schema)
- **TAB-25** A removed field stays in the records until `deploy --erase`, and its name keeps its type. (docs/schemas.md)
- **TAB-26** A removed field's values return only by a rollback or `--revive`. (docs/schemas.md)
- **TAB-27** A program never sees an erased value again, even from an older backup. (docs/schemas.md)
- **TAB-28** A deploy that adds a table, or breaks one, waits until every shard answers. (CHANGELOG.md, v0.5.0 Check before upgrading)
- **TAB-29** `Insert` sets a key that has no value, or returns `ErrExists`. `Peek` never waits for a transaction. (docs/data.md)
- **TAB-30** A scan gives each record that exists throughout exactly once, and any other at most once. Its cursor holds across processes and versions. (docs/data.md)
- **TAB-31** `export` fails if it is incomplete. (docs/data.md)
- **TAB-32** With `KeepFor`, a record is deleted only once it has not been changed for that long, and reads as usual until it is. (docs/data.md)
- **TAB-33** Adding or shortening an expiry needs `--expire`; after a rollback or a restore the longer one is in force. (docs/data.md)
- **TAB-34** If all clocks are set forward, records go at most 1% early for seven days. (docs/data.md)

## Transactions

- **TXN-1** A transaction's operations on tables, counters and tasks all happen or none do, in whatever modules, processes and shards. (docs/transactions.md)
- **TXN-2** Transactions are strictly serializable. (docs/transactions.md)
- **TXN-3** The runtime never runs a body twice. (docs/transactions.md)
- **TXN-4** `done` below 400 from an Atomic route, or nil from `Atomically`, means that everything was written. (docs/transactions.md)
- **TXN-5** `done` of 400 or above, or the body's own error, means that nothing was written and that what it read still held. (docs/transactions.md)
- **TXN-6** `aborted`, or any error of `Atomically` but `ErrUnknown`, means that nothing was written. (docs/transactions.md)
- **TXN-7** A keyed Atomic request's answer is stored by the write that commits, so a retry gets that answer or `aborted`, and neither turns into the other. (docs/transactions.md)
- **TXN-8** After a gateway's or process's death, the key is `running` and the records are locked for about 6 s at most. (docs/transactions.md)
- **TXN-9** Each operation sees the transaction's earlier writes, whichever module made them, and nothing else sees them before the commit. (docs/transactions.md)
- **TXN-10** A call or nested body that has written and then fails, or a write that returned at once and then fails, fails the whole transaction, even if the error is ignored. (docs/transactions.md)
- **TXN-11** A conflict, a failure of the store or an unknown call aborts it, and every later operation gets `ErrAborted`. (docs/transactions.md)
- **TXN-12** A function that returns while one of its calls or operations runs fails the transaction. (docs/transactions.md)
- **TXN-13** The outer context gets an error in the body and in every goroutine that descends from it. (docs/transactions.md)
- **TXN-14** An answer that is not clearly a success or an error is `aborted`, and a response is sent only once its transaction is decided. (docs/transactions.md)
- **TXN-15** If transactions wait for each other in a cycle, one of them is aborted. (docs/transactions.md, v0.9.0)
- **TXN-16** Beyond 100 keys or 4 MiB it gets `ErrTooLarge`, and beyond 5 s, or 3 s for one lock, `ErrAborted`. (docs/transactions.md)

## Counters

- **CNT-1** A counter is never oversold. (docs/transactions.md)
- **CNT-2** A counter is never falsely short: a take whose answer depends on open transactions waits for them. (docs/transactions.md)
- **CNT-3** A take that is short changes nothing. A short `TakeOrAbort` fails its transaction. (docs/transactions.md)
- **CNT-4** `Bounds` gives the least and the most that the quantity can be, and they differ only while transactions use it and for a moment after. (docs/transactions.md)
- **CNT-5** `Scan` and `export --counter` give each key whose quantity may be above 0, with its bounds. (docs/transactions.md)
- **CNT-6** `Delete` waits until no transaction uses the key, and sets it to 0. A transaction cannot call `Scan` or `Delete`. (docs/transactions.md)

## Tasks

- **TSK-1** A stored task either runs or is reported, through crashes, moves of slots, deploys, rollbacks and restores. (docs/tasks.md)
- **TSK-2** A task that is sent in a transaction exists only if that commits. Outside one, it is stored after nil, at most once after `ErrUnknown`, and not after another error. (docs/tasks.md)
- **TSK-3** A task does not start before its time. (docs/tasks.md)
- **TSK-4** With no `Retries`, its function runs at most once. With `Retries(n)`, it runs again at most n times. (docs/tasks.md)
- **TSK-5** With `Atomic`, its writes are made exactly once, or not at all if it gives up, and an attempt that was given up cannot commit. (docs/tasks.md)
- **TSK-6** An attempt is lost 15 s after its `Timeout`, and a task that gives up is kept for the operator. (docs/tasks.md)
- **TSK-7** `TaskID` is the same in every attempt, and `TaskAttempt` counts from 1. (docs/tasks.md)
- **TSK-8** A task that falls due after a client has had an answer from one version never runs on an older one. (docs/tasks.md)
- **TSK-9** A rollout, a drain and a stopping node wait for the attempts under way. (docs/tasks.md)
- **TSK-10** A schedule sends one task in the cluster for each of its times, only the last of those that were missed, and each once when clocks change. (docs/tasks.md)
- **TSK-11** A deploy that could not read stored arguments, or that lacks a kind which the store has, is rejected. (docs/tasks.md)
- **TSK-12** After the store has gone back in time, every earlier task is held until `task resume`. (docs/tasks.md)

## Indexes

- **IDX-1** `List` sees every write that ended before it began, and nothing of a transaction that does not commit. (docs/indexes.md)
- **IDX-2** A record whose indexed fields do not change meanwhile is listed exactly once. (docs/indexes.md)
- **IDX-3** A group is sorted by its ordering fields and then by key, and a page ends early only at 4 MiB. (docs/indexes.md)
- **IDX-4** A write, a deletion or an expiry changes a record and its entries atomically. (docs/indexes.md)
- **IDX-5** An index that may lack a record refuses every read, as after it is added or removed, its table is converted, or the store is restored. (docs/indexes.md)
- **IDX-6** One process fills an index, and goes on where it stopped. An index that a deploy or rollback keeps never refuses. (docs/indexes.md)

## Zones and healing

- **ZON-1** The loss of a zone needs no operator: calls leave it within a second, its groups elect other leaders, and a rollout goes on once its leases have ended. (docs/zones.md)
- **ZON-2** A zone that is cut off from the others refuses requests and fails its health checks after about 2 s. (docs/zones.md)
- **ZON-3** Hops and calls without a key stay in their zone while it has room. (docs/zones.md)
- **ZON-4** Leads and work leave a zone that loses packets, and a zone that returns takes up its work over 20 s. (docs/zones.md)
- **ZON-5** Survivors with enough CPU move no module for 10 minutes, except one that ran only in the lost zone. (docs/zones.md)
- **ZON-6** `drain --zone` returns once the zone runs no module and leads no group, and refuses the last zone. (docs/zones.md)
- **ZON-7** A spare takes the seat of a member that is silent, or whose disk fails, for `--heal-after`, or three times that if its whole zone is silent. The group serves throughout. (docs/zones.md)
- **ZON-8** Where three zones are up, a group that one zone's loss would stop is refused, or mended from spares. (docs/zones.md)
- **ZON-9** A replaced server that returns sets its state aside, never deletes that, and becomes a spare. (docs/zones.md, v0.9.0)
- **ZON-10** Healing never founds a group, and `shard form` is safe to repeat. (docs/zones.md)

## Continuous backup

- **BAK-1** If every disk of the store is lost, the backup lacks about the last second, and at most 5 s while the target keeps up. (docs/continuous-backup.md)
- **BAK-2** The backup goes on through changes of leader, replaced servers, and shards that are added or removed. (docs/continuous-backup.md)
- **BAK-3** If the target is slow, full or down, requests go on, and the backup catches up with no gap while the log is kept. (docs/continuous-backup.md)
- **BAK-4** `restore store --at` takes every shard to one instant. No transaction is half there, and no write is there without those that it read. (docs/continuous-backup.md)
- **BAK-5** A damaged or incomplete backup is refused before anything changes, and `backup verify` finds it with no cluster. (docs/continuous-backup.md)
- **BAK-6** After a restore, no key that was backed up runs again, even one from after the instant. Its retry is told `unknown`. (docs/continuous-backup.md, v0.9.0)
- **BAK-7** The floor of versions does not fall, the shards may differ from the backup's, and a later instant can still be restored. (docs/continuous-backup.md)
- **BAK-8** A restore that would lose writes which were never backed up needs `--accept-data-loss`. (docs/continuous-backup.md)
- **BAK-9** `restore table --as` writes a table's records of one instant into a new table while the program runs, and is safe to repeat. (docs/continuous-backup.md)

## Deferred writes

- **DEF-1** `Put`, `Delete`, `TakeOrAbort`, `Give`, `Send` and `Cancel` return at once, and usually go to the store with the commit. TXN-1 to TXN-11 hold for them unchanged. (docs/transactions.md, v0.9.0)
- **DEF-2** An Atomic request with only such writes waits for the store twice: for its claim, and for its commit. (docs/transactions.md, v0.9.0)
- **DEF-3** Such a write holds nothing until the commit or a `Flush`, and reports its error then. (docs/transactions.md, v0.9.0)
- **DEF-4** It is sent earlier if its key is used again, after 16 keys or 8 KiB, in a table with an index, or beside other work of the transaction. (docs/transactions.md, v0.9.0)
- **DEF-5** The first time that a method runs beside other work on the same key, that one transaction may abort. (docs/transactions.md, v0.9.0)

## Keyed tasks

- **LIN-1** The tasks of one kind and key run one at a time. Only a lost attempt that was paused, and is not `Atomic`, can overlap another. (docs/tasks.md, v0.9.0)
- **LIN-2** They run in the order of their commits. Each waits for the one before, even while that is not due, pauses before a retry, is held or has given up. (docs/tasks.md, v0.9.0)
- **LIN-3** A task that is sent after a `Cancel`, even in the same transaction, runs as usual. (docs/tasks.md, v0.9.0)
- **LIN-4** `Cancel` ends all the key's unfinished tasks with its commit. An attempt that has begun is not retried and leads to no `OnGiveUp`, and an `Atomic` one commits before the cancellation or never. (docs/tasks.md, v0.9.0)
- **LIN-5** With `OnGiveUp`, one transaction replaces a task that gives up by one of another kind, with the same argument and no key. (docs/tasks.md, v0.9.0)
- **LIN-6** A task's ID follows from its sender's ID, its kind, argument, key and name, so a repeated sender repeats the IDs. A second `Send` with the same ones in one attempt fails. (docs/tasks.md, v0.9.0)
- **LIN-7** After a rollback, a build of v0.8.0 runs the stored tasks in their order. (docs/tasks.md, v0.9.0)

## Copied tables

- **COP-1** `Recent` returns a value that the record had, or its absence, at some instant within the declared age. That holds through pauses, partitions, elections, moves of slots and restores. (docs/copied-tables.md, v0.9.0)
- **COP-2** Without a fault, a change reaches every machine in about a quarter of a second. (docs/copied-tables.md, v0.9.0)
- **COP-3** In a transaction, `Recent` causes no conflict and does not see that transaction's writes. (docs/copied-tables.md, v0.9.0)
- **COP-4** A machine that cannot prove a record to be recent enough reads it from the store, or fails with `ErrRefused`. If one shard is down, only its keys grow old. (docs/copied-tables.md, v0.9.0)
- **COP-5** A deploy that adds a copied table is not cut until the machines have loaded it, and a later deploy or rollback loads nothing. (docs/copied-tables.md, v0.9.0)
- **COP-6** `import` checks every line first, and writes nothing if one is bad. It keeps indexes right, deletes nothing, and is safe to repeat. (docs/copied-tables.md, v0.9.0)

## Copies of requests

- **TRY-1** A copy's writes, takes, gives, tasks and cancellations are thrown away, and no client gets its answer. (docs/trying-releases.md, v0.9.0)
- **TRY-2** Copies run only in modules that are `Contained` in both versions, and never run a task or a job. A copy cannot write with a context that its module has kept. (docs/trying-releases.md, v0.9.0)
- **TRY-3** A version whose copies answer, write or send something else, crash, hang or are slow is dropped before any client has met it. (docs/trying-releases.md, v0.9.0)
- **TRY-4** All three copies of a sample start from the same data, which has the real request's own writes undone. (docs/trying-releases.md, v0.9.0)
- **TRY-5** A version is not dropped for a field in which the old copies disagree, that only it has, or that `--expect-change` names. (docs/trying-releases.md, v0.9.0)
- **TRY-6** No request waits for a copy, and the cut waits for copies for at most 85 s, where v0.9.0 waited 29. (docs/trying-releases.md, v0.9.0)
- **TRY-7** A rollback, an urgent deploy, a first deploy and the first after a restore are not tried, and `deploy` lists each route that was not. (docs/trying-releases.md, v0.9.0)
- **TRY-8** Samples stay in their node's memory. The managers get only counts, request IDs and sealed names of fields. (docs/trying-releases.md, v0.9.0)

## The judge's margins

- **JDG-1** A version is rolled back if a route's share of lost requests exceeds one and a half times the old share by over 0.05%. (docs/judging.md, v0.9.0)
- **JDG-2** A slower or busy host, a cold cache, a dependency, a lost machine or the store does not get a good build rolled back, unless it changes at the very cut. (docs/judging.md, v0.9.0)
- **JDG-3** It is rolled back if its time in modules rises by 50% and 0.5 ms, its latency by 50% and 100 ms, or its modules' CPU by 20%. (docs/judging.md, v0.9.0)
- **JDG-4** It is rolled back if its memory grows for 40 s without slowing, to twice that of the old version. (docs/judging.md, v0.9.0)
- **JDG-5** A good verdict gives both versions' figures. A later regression raises `release_regressed`, and rolls nothing back. (docs/judging.md, v0.9.0)

## Priorities and shedding

- **OVL-1** A request that is refused for overload has run nothing. (docs/overload.md, v0.9.0)
- **OVL-2** A lower priority has given way before a higher one is limited at all, wherever the bottleneck is. (docs/overload.md, v0.9.0)
- **OVL-3** Every refusal for overload is a 503 with `Placewell-Saturated`, except where a slow shard is paced. (docs/overload.md, v0.9.0)
- **OVL-4** A sheddable route accepts a queue of 5 ms, an ordinary one 100 ms and a critical one 200 ms. Waits for the store and for locks count, and a handler's own work does not. (docs/overload.md, v0.9.0)
- **OVL-5** A route that meets no queue is not limited, unless the machine's cores are saturated or its requests take over a second. (docs/overload.md, v0.9.0)
- **OVL-6** Within a route, the callers who have had the least go first, and a greedy one is treated as sheddable. (docs/overload.md, v0.9.0)
- **OVL-7** A slow shard paces only the requests whose keys lie on it, and none that has begun. Jobs, tasks and copies of requests yield first. (docs/overload.md, v0.9.0)

## The shipped proxy

- **HAP-1** HAProxy sends a request again only after a failed connect or a 503, so nothing runs twice. Its own 503 says `refused`. (docs/proxy.md, v0.9.0)
- **HAP-2** It sends a request with `KeyParam` to its key's owner, unless the key is hot or the gateway is slow, new or short of CPU. (docs/proxy.md, v0.9.0)
- **HAP-3** A plan that is stale or wrong costs a hop and nothing else. (docs/proxy.md, v0.9.0)
- **HAP-4** It follows machines, modules and keys within about a second with no reload. The reload after a change of routes fails no request. (docs/proxy.md, v0.9.0)
- **HAP-5** It throttles a crowd on a sheddable route, or a greedy caller, and stops 2 s after its last refusal. (docs/proxy.md, v0.9.0)
- **HAP-6** It can restart while `placewell haproxy` or the managers are down. (docs/proxy.md, v0.9.0)

## Crash marks

- **MRK-1** A manager or store server whose process crashes counts again at once, even while another member of its group is down. (docs/recovery.md, v0.9.0)
- **MRK-2** If a minority dies before such a member is back, the group serves 10 s after its return, if that is within 8 s. (docs/recovery.md, v0.9.0)
- **MRK-3** A replica that returns with an old disk does not count by its mark, nor does one whose host has lost power. (docs/recovery.md, v0.9.0)

## Hidden bytes

- **HID-1** A struct in a list, map or pointer keeps the fields that its version does not declare in its `state.Rest`. A write that may have built such a struct anew fails. (docs/schemas.md, v0.9.0)
- **HID-2** A write never drops stored bytes that its version does not understand. It keeps them, or fails and changes nothing, unless the type has `Understands` or its table `TrustMethods`. (docs/schemas.md, v0.9.0)
- **HID-3** A deploy that changes the fields of a type which may write a map in any order needs `--allow-breaking`. (docs/schemas.md, v0.9.0)
- **HID-4** A deploy that would leave a serving index unreadable needs `--allow-breaking`. (docs/schemas.md, v0.9.0)

## Other promises of v0.9.0

- **NEW-1** A route with `RequireKey()` refuses a request that has no key and is not safe, with status 400. (docs/http.md, v0.9.0)
- **NEW-2** A `POST` or `PATCH` over HTTP/1 starts only once its body is whole, so a broken upload runs nothing. (docs/http.md, v0.9.0)
- **NEW-3** A key that was told `aborted` is never told `running` afterwards, whatever the clocks say. (docs/idempotency.md, v0.9.0)
- **NEW-4** No rollback changes a secret. Setting one that the program uses starts the serving build again as a new version. (docs/settings.md, v0.9.0)
- **NEW-5** Commands, logs and traces show neither settings nor secrets, even where an error quotes one. (docs/settings.md, v0.9.0)
- **NEW-6** A restore from a continuous backup never keeps a later request and loses an earlier one, and never mixes two clusters' histories. (docs/continuous-backup.md, v0.9.0)
- **NEW-7** A scan's cursor is encrypted, and opens only for the table or group that gave it. (docs/data.md, v0.9.0)
- **NEW-8** A scan waits at most 0.1 s for a locked record, and then gives it as it was before. (docs/data.md, v0.9.0)
- **NEW-9** `placewell_machines_needed` is a fleet on which the modules fit, at 80% of its CPU, once any one zone is lost. (docs/scaling.md, v0.9.0)
- **NEW-10** A restarted shard waits for a silent machine no longer than its lease. (docs/recovery.md, v0.9.0)

## The store and PostgreSQL

- **STO-1** An embedded shard survives the loss of any minority, disks included. (docs/store.md, Running the store)
- **STO-2** A PostgreSQL shard survives what its database survives, and a cluster may mix engines. (docs/store.md, Running the store)
- **STO-3** `shard add`, `remove` and `move` serve throughout; a moving slot's operations wait only for its last changes. (docs/store.md)
- **STO-4** A move goes on after any crash or interruption, and its command is safe to repeat. (docs/store.md)
- **STO-5** All records with one key are on one shard, whose servers `shard locate KEY` names. (docs/store.md, Add a shard)
- **STO-6** `shard add` returns once the shard has its share of the data. (cmd/placewell, shard add --help)
- **STO-7** Given a shard that restored managers cannot find, `shard add` makes them take over its whole store. (cmd/placewell, shard add --help)
- **STO-8** `shard locate` says when a key is moving. (CHANGELOG.md, v0.3.0 Fixed)
- **STO-9** A server uses its cache (256 MiB by default) and at most 550 MiB more. (docs/store.md, Size the embedded engine)
- **STO-10** Leaders spread over hosts within about 20 s, and leave a host with no CPU after about 5 s. A move of a lead fails no operation. (docs/store.md)
- **STO-11** Each node and each process keeps one connection to every server. (docs/store.md)
- **STO-12** Expired keys and answers live only about 10% longer than asked. (docs/store.md, Size the embedded engine)
- **STO-13** With under 256 MiB free (or a tenth of a smaller disk) on a disk needed to commit, writes are refused until there is room, while reads, deletes and expiry go on. (docs/store.md, Size the embedded engine)
- **STO-14** A replica whose disk stalls or fails a read gives up the lead; any other error in writing stops it. (docs/store.md)
- **STO-15** The servers create `placewell_rows`, `placewell_shard` and `placewell_owner`; a database belongs to one cluster; a second server adds availability. (docs/store.md)
- **STO-16** Without a synchronous standby (unless `--postgres-no-failover`), also after a promotion, or with `fsync` off, the servers refuse all work and say why. (docs/store.md, Use PostgreSQL)
- **STO-17** The servers set `synchronous_commit` themselves, also through PgBouncer. (docs/store.md, Use PostgreSQL)
- **STO-18** With primary and standby in the connection string, the shard serves again after the synchronous standby is promoted and has its own. (docs/store.md, Use PostgreSQL)
- **STO-19** Session and transaction pooling work with 8 connections a server, and statement mode is refused. (docs/store.md, Use PostgreSQL)
- **STO-20** A shard stops until `shard resume` if anyone else changed its rows, or its database lacks a commit that a server made or the leading manager saw. A failover that loses nothing never stops it. (docs/store.md)
- **STO-21** A shard's followers forward to an unreachable leader after about 0.5 s, and the leader hands over at most once a minute. (docs/faults.md, A partly broken network)
- **STO-22** A frozen shard leader, or one whose disk stalls, is replaced in under a second, and stalls up to 200 ms cause no election. (docs/faults.md, A partly broken network)
- **STO-23** After `recover`, a restore or a PostgreSQL failover, a cached record never overwrites an acknowledged write. (CHANGELOG.md, v0.5.0 Fixed)
- **STO-24** A write in doubt is never sent again to a restored store. (CHANGELOG.md, v0.5.0 Fixed)
- **STO-25** A removed shard's number is never used again. `shard remove` and `move` are refused while a member, or a build that a rollback can reach, is of v0.6.0. (docs/store.md)

## Managers, leases, nodes and placement

- **MGR-1** Control survives the loss of any minority of managers, disks included. (docs/guarantees.md, The promises)
- **MGR-2** A machine with no path to the leader, even through a follower, stops when its lease ends. (docs/guarantees.md, The promises)
- **MGR-3** No machine admits a request 10.25 s after losing the managers. (docs/trial.md, What is checked)
- **MGR-4** A lease lasts 10 s, is renewed four times in that span, and its length is fixed at `bootstrap`. (docs/rollouts.md, Leases)
- **MGR-5** Losing the leading manager fails no request. (docs/rollouts.md, Leases)
- **MGR-6** Without a majority of managers, nodes refuse requests once leases end, and resume by themselves. (docs/rollouts.md, Leases)
- **MGR-7** Others stop calling a dead machine at once if its connection broke, and otherwise within 4 s. (docs/rollouts.md, Leases)
- **MGR-8** The manager is never on a request's path. (docs/architecture.md, A request and Control)
- **MGR-9** Binaries are stored by a majority of managers, and checked by hash as they spread. (docs/architecture.md, A request and Control)
- **MGR-10** A restarted replica counts in no quorum until it has proved that it is up to date. (docs/architecture.md, A request and Control)
- **MGR-11** Calls avoid a silent machine after about 200 ms. (docs/faults.md, A slow or dead machine)
- **MGR-12** If others have room, calls leave within 2 to 4 s a machine that is saturated, or loses over 0.5% of packets and four times the median. (docs/faults.md)
- **MGR-13** Calls sent to a silent machine end as unknown within 8 s, or 3 s once the manager has dropped it. (docs/faults.md, A slow or dead machine)
- **MGR-14** A dead machine stays listed as `expired` until it returns or is removed, and without a lease holds up no rollout. (docs/faults.md, A slow or dead machine)
- **MGR-15** A machine stopped by SIGTERM, or down while drained, leaves the list by itself, and a drained one returns drained. (docs/faults.md, A slow or dead machine)
- **MGR-16** A node that cannot reach the leader reaches it through a follower within 2 to 6 s and keeps serving, and operators' commands do the same. (docs/faults.md, A partly broken network)
- **MGR-17** If most machines need a follower, the leader hands over, at most once in 10 minutes. (docs/faults.md, A partly broken network)
- **MGR-18** A node whose name is in use waits until the other has gone. (docs/operations.md, Set up a cluster)
- **MGR-19** On SIGTERM a node fails its health check, closes each connection after its next response, and serves on for `--stop-notice` (5 s) and up to a minute while its modules move. (docs/operations.md, Restart or upgrade Placewell)
- **MGR-20** A stopping node then waits for requests until their `Timeout`, and for event streams a minute; a second signal ends it at once. (docs/operations.md, Restart or upgrade Placewell)
- **MGR-21** A drained machine's gateway still serves, and `drain --undo` lets modules return. (docs/operations.md, Restart or upgrade Placewell)
- **MGR-22** By default one version's modules may hold 4/9 of memory beyond 512 MiB. (docs/operations.md, Size the machines)
- **MGR-23** Unless its environment sets them, a node gives processes `GOMAXPROCS` of `--cores` rounded up, `GOMEMLIMIT` of the module memory plus an eighth or 192 MiB (whichever is more), and `GOGC` up to 100. (docs/operations.md, Size the machines)
- **MGR-24** Heaps over 128 MiB ask for huge pages, unless `GODEBUG=disablethp=1`. (docs/operations.md, Size the machines)
- **MGR-25** The kernel takes the reserve back before killing anything, and there is none under 128 MiB, with `vm.overcommit_memory=2` or with `--no-memory-reserve`. (docs/operations.md, The memory reserve)
- **MGR-26** A call stays in its process whenever its module runs there, and a program that fits one process, with no keyed or isolated module, makes no remote call. (docs/placement.md, Placement)
- **MGR-27** Each module runs on at least two machines, and in every zone that has room, if two copies fill at most 92% of the fleet's memory. (docs/placement.md)
- **MGR-28** If constraints cannot be met, `deploy` and `status` say why. (docs/placement.md, Placement)
- **MGR-29** An `Isolated` module shares its process with no other. (module.go, options)
- **MGR-30** Each version runs a module on at most `MaxReplicas(n)` machines, or `MaxShare` of them rounded down but allowing two. (module.go, options)
- **MGR-31** `MaxReplicas` below 1, and `MaxShare` outside (0, 1], are errors. (module.go, options)
- **MGR-32** A `RequireLabel` module runs only on machines with the label. (module.go, options)
- **MGR-33** `freeze` stops all moves but repairs and drains, `apart` keeps two modules out of one process, `drain` returns when the machine is empty, and `--undo` reverses each. (docs/placement.md, Inspect and steer it)
- **MGR-34** `explain MODULE` says why a module is where it is. (docs/placement.md, Inspect and steer it)
- **MGR-35** A saved traffic file holds no data, suits a fleet of any size and shapes the first layout; `deploy` says how much fits, and of two queued files the later is used. (docs/placement.md, Warm up a new cluster)
- **MGR-36** Later deploys inherit the layout and the measurements. (docs/placement.md, Warm up a new cluster)
- **MGR-37** Modules are regrouped about 5 s after the first traffic, or up to 40 s if requests are few. (docs/placement.md, When modules move)
- **MGR-38** When the mix changes, routing shifts within seconds, and modules move only if it lasts about 15 s and the saving outweighs the cost. (docs/placement.md, When modules move)
- **MGR-39** During a rollout nothing moves but repairs, drains, the first regrouping and the answer to a zone's loss, or while it waits for room. (docs/placement.md)
- **MGR-40** A slowed machine's group gets less work within about 10 s. (docs/placement.md, When modules move)
- **MGR-41** After a machine falls silent nothing else moves for 30 s, unless a module lost its last replica. (docs/placement.md, When modules move)
- **MGR-42** A joining machine copies the group that its zone most lacks, or else the busiest, or resumes its own if it left within 10 minutes. (docs/placement.md)
- **MGR-43** A move fails no request: a module starts in its new place first if there is memory, and stops only when its calls have ended. (docs/placement.md, When modules move)
- **MGR-44** The manager logs each decision as `placement`. (docs/placement.md, When modules move)
- **MGR-45** A panic in the planner leaves the manager running and the layout as it was. (docs/faults.md, notices table)
- **MGR-46** A node that its peers cannot call is `unreachable`, and gets no work. (docs/faults.md)

## Modules' life cycle, jobs and standby

- **MOD-1** `open`'s context lasts as long as the replica; a failed `open` is retried with back-off, and `status` shows why. (docs/programming.md, Modules)
- **MOD-2** A starting or leaving version gets only the CPU that requests can spare; a rollback or `--urgent` deploy gets at least a quarter. (docs/rollouts.md)
- **MOD-3** `Close` runs when a replica stops, after its last call has returned. (docs/programming.md, Modules)
- **MOD-4** A `Check` must pass before the version serves, and may call and read but not write. (docs/programming.md, Modules)
- **MOD-5** Rollouts, moves and restarts wait for a request as long as its `Timeout` allows. (docs/programming.md, Routes)
- **MOD-6** `Draining(ctx)` closes when a replica is about to stop, and 3 s later event streams and upgraded connections are cancelled. (docs/programming.md, Routes)
- **MOD-7** After a rollback, a module that serves again gives new work a new `Draining` channel. (context.go, Draining)
- **MOD-8** `Background` runs on every replica, and `Job` on one replica in the cluster, across versions. (docs/programming.md, Background work)
- **MOD-9** Both start only after their version's cut, and their context ends just before the next cut, when the replica stops, or when the lease ends. (docs/programming.md, Background work)
- **MOD-10** After an error or panic the work restarts with back-off and a notice; after nil it is not repeated while that replica runs it. (docs/programming.md, Background work)
- **MOD-11** Another replica takes a job over about 2 s after a clean stop, and 12 s after a crash. (docs/programming.md, Background work)
- **MOD-12** Work that a lapsed lease ended is started again, and a job with no name is an error. (module.go, Background and Job)
- **MOD-13** Only `Resumable` modules stay open as the standby, for 5 minutes (`--standby`) or until the next deploy. (docs/rollouts.md)
- **MOD-14** A standby gets no requests, runs no background work and cannot write shared data. (docs/rollouts.md, The standby)
- **MOD-15** A rollback reuses the standby's processes, or starts afresh if too little of it runs. (docs/rollouts.md, The standby)
- **MOD-16** `OlderVersionsGone` is false until the standby exits, and the standby is killed first if memory runs out. (docs/rollouts.md, The standby)
- **MOD-17** There is no standby after a rollback or breaking change, or if a module that is not resumable takes over 5 s to close. (docs/rollouts.md)
- **MOD-18** A method stalls when no call has finished for at least a second and much longer than usual, and its callers are not blamed; a call leaks 2 s past its route's `Timeout`. (docs/faults.md, Calls that hang)
- **MOD-19** If at least half the other replicas are well, they get a stalled method's calls, and the process is replaced once its calls leak. (docs/faults.md, Calls that hang)
- **MOD-20** If the others stall too, it is reported, and each process is replaced once after the `Timeout` and two minutes; a module's only replica is replaced once. (docs/faults.md)
- **MOD-21** A spinning process gets no work and is replaced once its calls leak, for at most a quarter of the replicas, or one of two or three. (docs/faults.md, Calls that hang)
- **MOD-22** A process with 256 leaked calls of one method is replaced, and first logs its goroutines, commonest stack last. (docs/faults.md, Calls that hang)
- **MOD-23** A crashed process restarts within 400 ms. (docs/faults.md, A module that crashes)
- **MOD-24** After three crashes in two minutes (or one for each 20 replicas, if more), the module that the stacks name gets its own process until the next deploy. (docs/faults.md, A module that crashes)
- **MOD-25** If stacks name no module and half the replicas crashed, suspects run alone, six at a time; a kill by signal or for memory blames no module. (docs/faults.md, A module that crashes)
- **MOD-26** `status` shows growth from 32 MiB, and a traced module's neighbours may move away. (docs/faults.md)
- **MOD-27** A process is replaced when its version exceeds `--module-memory-mib` by 144 MiB or 9%, whichever is more. (docs/faults.md, A module that grows)
- **MOD-28** Processes are replaced in turn, each finishing its healthy work first. (docs/faults.md, Replacing a process)
- **MOD-29** If the fault returns within three minutes, the next restart waits 10 s, doubling to 10 minutes; on two processes the whole fleet waits; growing memory never waits. (docs/faults.md, Replacing a process)
- **MOD-30** An earlier run of a job cannot write to tables once the next has started. (docs/programming.md)
- **MOD-31** A rollout waits up to 30 s for a goroutine that outlasts its request, or refuses its first step. (docs/programming.md)
- **MOD-32** Work that misses its `Heartbeat` is logged, cancelled and started again. (docs/programming.md)
- **MOD-33** If one replica fails every call of a method while others succeed, the others take its calls. (docs/faults.md)

## Deploy, judging and rollback

- **DEP-1** `deploy` exits with 1, giving the reason, if the version is dropped or bad, and with 3 if it is doubtful. (docs/rollouts.md)
- **DEP-2** `deploy --dry-run` checks the binary, settings, tables and placement, and starts nothing. (docs/rollouts.md, Deploying)
- **DEP-3** Interrupting `deploy` does not stop the rollout. (docs/rollouts.md, Deploying)
- **DEP-4** Repeating the latest deploy starts nothing, unless `--again`, which restarts every module. (docs/rollouts.md, Deploying)
- **DEP-5** A repeated `--id` follows the first rollout, even if other deploys came between. (docs/rollouts.md, Deploying)
- **DEP-6** `deploy --id` with other settings does not report success without deploying, `deploy` says what it waits for, and a dry run with no machine up fails. (CHANGELOG.md, v0.2.0 Fixed)
- **DEP-7** A deploy given during another rollout follows it. (cmd/placewell, deploy and abort --help)
- **DEP-8** `abort` drops the oldest rollout not yet cut, or `--version`. (cmd/placewell, deploy and abort --help)
- **DEP-9** `--judge-for 0` keeps the version whatever it does. (cmd/placewell, deploy and abort --help)
- **DEP-10** A rollout can be aborted until 300 ms before its cut. (docs/rollouts.md, The steps of a rollout)
- **DEP-11** While over a tenth of the machines are overloaded, there is no cut and the version is not dropped. (docs/rollouts.md)
- **DEP-12** With under 32 MiB available, a node kills the starting version, unless it is urgent or a rollback. (docs/rollouts.md)
- **DEP-13** A version is ready only when every module has enough capacity and has passed its checks; one that is dropped leaves the old serving. (docs/rollouts.md, The steps of a rollout)
- **DEP-14** A version is dropped 2 s after a check fails, a module fails to start on three machines or on all that may run it, or it fails on most machines. (docs/rollouts.md)
- **DEP-15** It is dropped after 20 s if it does not fit memory, labels or limits, and after `--patience` (5 minutes) for other reasons. (docs/rollouts.md, The steps of a rollout)
- **DEP-16** It is dropped at once if it cannot read the store, or a rollback overtakes it. (docs/rollouts.md, The steps of a rollout)
- **DEP-17** A version is watched for 10 s, or 3 s on an idle cluster, and up to 50 s more in doubt. (docs/rollouts.md)
- **DEP-18** A `bad` version is rolled back and deploys behind it are dropped; a `doubtful` one stays with a warning. (docs/rollouts.md, Bad releases)
- **DEP-20** It is bad if its processes exit with an error 3 times on 2 machines, plus twice for each old crash. (docs/rollouts.md, Bad releases)
- **DEP-22** It is bad if background work newly fails 3 times, the tasks of one kind all fail, or one of the program's signals halves. (docs/rollouts.md)
- **DEP-23** Lost machines, store trouble, overload, failing dependencies or a slower tail alone never roll back a good build. (docs/rollouts.md, Bad releases)
- **DEP-24** First deploys, rollbacks and repeats are not judged, and nothing is rolled back after the verdict. (docs/rollouts.md, Bad releases)
- **DEP-25** A bad version with a breaking schema change fails `deploy`, but goes on serving. (docs/rollouts.md, Bad releases)
- **DEP-26** `rollback` restores the latest earlier build that differs from the serving one and was not judged bad. (docs/rollouts.md, Rolling back by hand)
- **DEP-27** `rollback N` restores version N's binary with that version's settings, and with the secrets as they are now. (docs/settings.md, v0.9.0)
- **DEP-28** A rollback drops every queued or starting deploy. (docs/rollouts.md, Rolling back by hand)
- **DEP-29** A plain `rollback` never goes back twice: for a minute a second one reports the first, and later it fails, naming the version further back. (docs/rollouts.md, Rolling back by hand)
- **DEP-30** `history` shows each version's commit, author, message, verdict and the names of changed settings. (docs/rollouts.md, Rolling back by hand)
- **DEP-31** While a store shard is down, a rollout waits for it before it ends. (docs/rollouts.md)
- **DEP-32** A rollback to a standby whose modules are all `Resumable` serves in about half a second. (docs/rollouts.md)
- **DEP-33** After a change of leader, a dry run waits at most 5 s for the machines. (CHANGELOG.md, v0.5.0)

## Backup, restore and recovery

- **REC-1** `status` shows each member and what it waits for, even with no leader. (docs/recovery.md, Backups and recovery)
- **REC-2** With a minority down, or back with empty or old disks, a group serves and loses nothing. (docs/recovery.md, Backups and recovery)
- **REC-3** After a majority restarts at once, the group serves once every member is back, and loses nothing. (docs/recovery.md, Backups and recovery)
- **REC-4** If one of them never returns, or most disks are empty, the group waits for `recover`, even under a live leader. (docs/recovery.md, Backups and recovery)
- **REC-5** A replica started empty at its address rejoins. (docs/recovery.md, Replace a manager or a store replica)
- **REC-6** `replace OLD NEW` gives the seat to an empty replica, whether OLD is dead or alive, and returns when it has caught up. (docs/recovery.md, Replace a manager or a store replica)
- **REC-7** Nodes learn a manager's new address by themselves. (docs/recovery.md, Replace a manager or a store replica)
- **REC-8** The managers' backup holds versions, binaries, placement, the shard map and settings, and no credentials. (docs/recovery.md, Back up)
- **REC-9** The two backups need not be of the same age. (docs/recovery.md, Back up)
- **REC-10** A store backup shows all shards at one instant, is taken while they serve, and needs every shard up. (docs/recovery.md, Back up)
- **REC-11** A failed backup leaves the file as it was. (docs/recovery.md, Back up)
- **REC-12** `backup managers --from SURVIVOR` needs no leader. (docs/recovery.md, Recover a lost majority)
- **REC-13** After `recover` or a restore, the managers deploy their last known build under a number above any before, and service returns with that cut. (docs/recovery.md, Recover a lost majority)
- **REC-14** `recover` also brings back a shard, in a new generation. One shard cannot go back to before the last `shard add`, `remove` or `move`. (docs/recovery.md)
- **REC-15** With a minority down, a member that crashes or gets SIGTERM lets the group serve once it is back, if that is within 10 minutes. (docs/recovery.md, v0.9.0)
- **REC-16** `recover`, `shard reset` and `shard forget` need `--accept-data-loss`. (cmd/placewell, recover, shard and restore --help)
- **REC-17** `recover` allows only a minority to be absent, and goes on from the best disk left. (cmd/placewell, recover, shard and restore --help)
- **REC-18** `restore managers` loads only into empty managers, and `restore store` only into shards that are empty or unwritten. (cmd/placewell, recover, shard and restore --help)
- **REC-19** `shard forget` changes no shard; nodes use the old store until the next `shard add`, and adding any old shard brings it all back. (cmd/placewell, recover, shard and restore --help)
- **REC-20** `recover` returns only once a majority is trusted. (CHANGELOG.md, v0.5.0 Check before upgrading)
- **REC-21** Managers can be restored at any addresses, and redeploy the build that served if nodes return within five minutes. (docs/recovery.md, Restore the managers)
- **REC-22** Restored managers learn of later shards from the store. (docs/recovery.md, Restore the managers)
- **REC-23** With no backup, `bootstrap` with the old credentials, `shard add` of one shard and a deploy bring the cluster back. (docs/recovery.md, Restore the managers)
- **REC-24** When a shard has lost every disk, `status` shows a `PROBLEM`, and requests that need it are refused. (docs/recovery.md, Restore the store)
- **REC-25** After `shard reset`, the lost records read as absent and other shards keep theirs. (docs/recovery.md, Restore the store)
- **REC-26** A request that was running at the backup is `unknown` after the restore. (docs/recovery.md, Restore the store)
- **REC-27** The store refuses running nodes until it has the whole backup, and an interrupted restore can be repeated. (docs/recovery.md, Restore the store)
- **REC-28** A backup restores to other addresses, another engine or another number of shards. (docs/recovery.md, Restore the store)
- **REC-29** Empty managers and stores can be restored from the two backups, with `--forget-shards` for new addresses. (docs/recovery.md, Restore everything)
- **REC-30** If the build cannot read the records, the data stays restored, the command exits with status 1 naming the table, and `status` shows a `PROBLEM` until a build that can is deployed. (docs/recovery.md, If the build cannot read the records)
- **REC-31** Meanwhile nothing serves. (docs/recovery.md)
- **REC-32** `recover` never lets an old version serve again, and restores from different backups never reuse or lower a version number. (CHANGELOG.md, v0.2.0 and v0.3.0 Fixed)
- **REC-33** Binaries, certificates and backups survive a loss of power. (CHANGELOG.md, v0.2.0 and v0.3.0 Fixed)
- **REC-34** A shard goes back in time only by a command; one that finds that it has gone back serves and writes nothing. (docs/recovery.md)
- **REC-35** In a new generation the build is deployed again, no earlier version can write or `Settle`, and every earlier answer is `unknown`, except those in a restored file. (docs/recovery.md)
- **REC-36** A replica catches up at any size if its link is faster than the writes, and its copy resumes after a break. (docs/recovery.md)

## Upgrades and stored formats

- **UPG-1** Restarting or upgrading one server at a time (managers, stores, nodes), with `await` between, fails no request. (docs/operations.md, Restart or upgrade Placewell)
- **UPG-2** `await` returns when the member is back at work, and exits with status 1 after `--timeout` (10 minutes). (cmd/placewell, await --help)
- **UPG-3** The disks and backups of v0.4.0 to v0.8.0 open as they are. (docs/upgrading.md, v0.9.0)
- **UPG-4** A running cluster upgrades only from v0.8.0, whose builds go on running. Members, commands and builds of earlier releases are refused by name. (docs/upgrading.md, v0.9.0)
- **UPG-5** A member can go back until its whole group is upgraded; after that an older one stops, and names the format. (docs/upgrading.md)
- **UPG-6** The last release upgrades under load and its backups restore (`scripts/check-upgrade`). (docs/guarantees.md, How they are checked)
- **UPG-7** A key that an earlier release stored never runs again. (docs/upgrading.md)
- **UPG-8** A program with the new library is refused until every manager and running node is upgraded. (docs/upgrading.md, v0.9.0)

## Credentials and secrets

- **SEC-1** Ports 7400, 7410 and 7420 to 7548 use mutual TLS. (docs/operations.md, v0.9.0)
- **SEC-2** A node reloads `--tls-cert` within 10 s of a change. (docs/operations.md, Ports)
- **SEC-3** Every connection proves its cluster and role by certificate, and strangers are refused. (docs/architecture.md, A request and Trust)
- **SEC-4** Only managers give orders and sign certificates, admins deploy and read logs, profiles and data, nodes hold leases and fetch binaries, and processes call processes and use the store. (docs/architecture.md, A request and Trust)
- **SEC-5** `manager.json` lasts 30 years, `admin.json` 2 years, and a join token 30 days (`--token-life`). (docs/operations.md, Credentials)
- **SEC-6** A member trades its token for a 90-day certificate, renews it after 30 days, and needs a token again only if it loses its disk or the certificate expires. (docs/operations.md, Credentials)
- **SEC-7** `placewell credential` signs more files with `manager.json`, and a backup restores into servers with new credentials. (docs/operations.md, Credentials)
- **SEC-8** `Defaults` runs before the settings are read and `Validate` after; an unknown or invalid setting stops a deploy before anything starts. (module.go, DefineWith)
- **SEC-9** A module reads its own table of the settings file. A file that could be meant in two ways, as with a duration that has no unit, is refused. (docs/programming.md)
- **SEC-10** A deploy with no file keeps the serving settings, and `--no-config` clears them. (docs/programming.md, Settings and secrets)
- **SEC-11** Commands print the names of changed settings, never their values. (docs/programming.md, Settings and secrets)
- **SEC-12** Metrics are served only with `--metrics`, and never show a path, key, setting or error. (docs/metrics.md, Metrics)
- **SEC-13** The dashboard is read-only, opens no port in the cluster, and its URL's secret works only on localhost until the command ends. (docs/observability.md, Dashboard)
- **SEC-14** Each role has its own user, so a program cannot read a manager's key or a store's data. (deploy/systemd/placewell.sysusers)
- **SEC-15** The managers' disks and backups hold settings encrypted under `manager.json`. (docs/programming.md)
- **SEC-16** Managers and store servers enforce the roles: a viewer only looks, a deployer also deploys, rolls back and aborts, a scaler drains and removes, and a reader exports but cannot read stored answers. (docs/credentials.md)
- **SEC-17** Every command that changes the cluster or reads its data has a durable audit entry, with the credential's role and name, before it starts. Seven that must work without a leader are logged as they end. (docs/credentials.md)
- **SEC-18** The audit log keeps 100,000 entries, and is in the managers' backup. (docs/credentials.md)
- **SEC-19** A revocation holds at managers and store servers when its command returns, cannot be undone, and outlasts a restore. (docs/credentials.md)

## Limits

- **LIM-1** A deploy of over 512 modules is rejected. (docs/limits.md, Programs)
- **LIM-2** A machine runs at most 15 isolated modules, of which at most 8 are isolated for crashing. (docs/limits.md, Programs)
- **LIM-3** A settings file over 1 MiB is rejected. (docs/limits.md, Programs)
- **LIM-4** A `Check` of over 1 minute drops the version. (docs/limits.md, Programs)
- **LIM-5** A stopping process is killed after 90 s of background work and `Close`, or 1 s for a dropped version when another deploy waits. (docs/limits.md, Programs)
- **LIM-6** Back-off after a failed `open`, `Background` or `Job` is 1 s, doubling to 30 s. (docs/limits.md, Programs)
- **LIM-7** At most 1 replica of a module, or 5%, is being replaced at once. (docs/limits.md, Programs)
- **LIM-8** A replaced process is killed after the longest route `Timeout` plus 10 s. (docs/limits.md)
- **LIM-9** Beyond 32,768 running remote calls, or 4,096 leaked calls, of one method for a route and process, calls are refused. (docs/limits.md, Calls)
- **LIM-10** A remote argument or result up to 64 MiB works, and a larger one fails the call. (docs/limits.md, Calls)
- **LIM-11** A value with over 256 MiB behind its pointers, or nested over 10,000 deep, fails the call. (docs/limits.md, Calls)
- **LIM-12** Metadata over 16 KiB fails the call. (docs/limits.md, Calls)
- **LIM-13** An error keeps 4,096 wrapped errors of 16 KiB of text each, and 4 MiB of declared values. (docs/limits.md)
- **LIM-14** A hot key gets one owner for each 1,500 calls a second, up to 8, or 16 if they lag. (docs/limits.md, Calls)
- **LIM-15** A `tracestate` over 512 bytes is dropped. (docs/limits.md, Calls)
- **LIM-16** A request head over 64 KiB or 30 s gets 431 or a closed connection. (docs/limits.md, HTTP)
- **LIM-17** A request past its `Timeout` (at most 24 hours) gets 504, or breaks off. (docs/limits.md, HTTP)
- **LIM-18** A keyed body over 8 MiB or 30 s gets 413 or 400, and other bodies have no limit. (docs/limits.md, HTTP)
- **LIM-19** A route in one gateway gets 503 beyond 8,192 running requests a core (up to 65,536), as many waiting, or 256 MiB of bodies and unread responses. (docs/limits.md, HTTP)
- **LIM-20** All routes together may hold a quarter more, and then those that hold most get 503. (docs/limits.md, HTTP)
- **LIM-21** Beyond 24,576 connections a core (up to 8 cores) or 7/8 of the descriptors, the longest idle are closed. (docs/limits.md, HTTP)
- **LIM-22** An idle connection is closed after 15 minutes. (docs/limits.md, HTTP)
- **LIM-23** A `Placewell-Request-Id` that is not up to 128 letters, digits or `-_.:/+=` gets 400, and a bad `X-Request-Id` is replaced. (docs/limits.md, HTTP)
- **LIM-24** A key that is not 1 to 255 printable ASCII characters gets 400. (docs/limits.md, Idempotency)
- **LIM-25** `Settle` fails for an answer over 512 KiB, or a status outside 2xx, 4xx and 5xx. (docs/limits.md, Idempotency)
- **LIM-26** Over 50 redirects under one key get 422. (docs/limits.md, Idempotency)
- **LIM-27** The Go client returns an error for a body over 8 MiB without `GetBody`. (docs/limits.md, Idempotency)
- **LIM-28** A table name that is not a letter and up to 127 letters, digits, `_`, `.` or `-`, or over 16 schemas in a declaration, stops the program at start-up. (docs/limits.md, Tables)
- **LIM-29** An operation on a key over 1 KiB fails. (docs/limits.md, Tables)
- **LIM-30** A write of a record over 1 MiB with other versions' fields, or nested over 256 deep, fails. (docs/limits.md)
- **LIM-31** Beyond 16,384 updates waiting for one key in a process, they are refused. (docs/limits.md, Tables)
- **LIM-32** A write that the store has not answered in 10 s is unknown. (docs/limits.md, Tables)
- **LIM-33** `shard add` fails beyond 128 shards, or 9 servers in a shard. (docs/limits.md, The store)
- **LIM-34** Beyond 512 operations in flight from a process to a shard, they wait. (docs/limits.md, The store)
- **LIM-35** Beyond 65,536 waiting reads or writes in a server, or 64 MiB of waiting commands (8 MiB each), they are refused. (docs/limits.md, The store)
- **LIM-36** A resent write is never applied again; after 24 hours its outcome is unknown. (docs/limits.md)
- **LIM-37** A replica copies the state afresh beyond a log of twice the state plus 1 GiB (64 MiB for managers). (docs/limits.md)
- **LIM-38** A backup fails beyond 3 at once on a shard, after 1 idle minute, or if a pause of writes of 20 ms, doubling to 320 ms, is not enough. (docs/limits.md, The store)
- **LIM-39** A PostgreSQL commit of over 1.2 s fails the attempts of the shard's other servers. (docs/limits.md, The store)
- **LIM-40** A group of other than 1, 3, 5 or 7 is not created. (docs/limits.md, The cluster)
- **LIM-41** A `--lease` outside 1 s to 10 minutes is rejected, and `--standby` is at most `--rollback-window`. (docs/limits.md, The cluster)
- **LIM-42** A deploy is rejected with `--judge-for` over 10 minutes, 16 rollouts waiting, or a traffic file over 12 MiB. (docs/limits.md, The cluster)
- **LIM-43** `history` keeps 100 rollouts with their `--id`, and 7 builds are kept for `rollback`, apart from those rolled back. (docs/limits.md, The cluster)
- **LIM-44** A `remove` of over 1,000 machines fails. (docs/limits.md, The cluster)
- **LIM-45** A node keeps 1 MiB of output, 4 MiB of warnings and errors, and 16 MiB of failures, each cause at most 1 KiB and 16 failed calls. (docs/limits.md, Observing)
- **LIM-46** A request times 200 calls plus 1 for each 50 µs, up to 4,096, and the rest is `(untimed)`. (docs/limits.md, Observing)
- **LIM-47** A process, machine or leader keeps 32 notices of 300 bytes, dropping actions first, and `status` shows 1,000. (docs/limits.md, Observing)
- **LIM-48** A profile of over 5 minutes fails. (docs/limits.md, Observing)
- **LIM-49** A trial rejects over 20 members on a host, a workload file over 16 MiB, or over 1 million mean calls in a request. (docs/limits.md, Trials)
- **LIM-50** Malformed addresses and negative durations in flags are refused at once. (CHANGELOG.md, v0.2.0 Fixed)

## Observability

- **OBS-1** Every response has a `Placewell-Request-Id`, taken from that header or `X-Request-Id`, or made up. (docs/observability.md, Why a request failed)
- **OBS-2** `why ID` gives the route, outcome, version, machines, modules, cause, failed calls, log lines and a crashed process's last output; without an ID it lists the latest failure of each kind. (docs/observability.md, Why a request failed)
- **OBS-3** Nodes record requests that are not `done` or are 5xx, and failed remote calls, and a rare failure outlasts a flood. (docs/observability.md, Why a request failed)
- **OBS-4** `why` names any machine that does not answer within 3 s. (docs/observability.md, Why a request failed)
- **OBS-5** `RequestID` is the request's ID in every module that it calls, and "" outside one; `Logger` adds `version`, `module` and `request_id`. (context.go, RequestID and Logger)
- **OBS-6** `lookup KEY` says whether a request ran, also for a quoted key, and with `--caller` under `CallerHeader`. (docs/observability.md, Watching a cluster)
- **OBS-7** `status`, `history`, `explain`, `logs`, `why`, `latency`, `lookup`, `record` and `shard locate` take `--json`. (cmd/placewell, help of the Look commands)
- **OBS-8** `logs` prints 100 lines by default, and filters by machine and `--contains`; `-f -n 0` prints only new lines. (cmd/placewell, help of the Look commands)
- **OBS-9** `record` is a linearizable read that needs neither the program nor its types. (cmd/placewell, help of the Look commands)
- **OBS-10** `record` prints JSON with bytes in base64, `--json` adds the revision and other forms, and with no key it lists up to 20 keys. (docs/data.md, Reading a record)
- **OBS-11** The dashboard names down or crashing machines at the top, refreshes every 2 s, and warns when it is out of date. (docs/observability.md, Dashboard)
- **OBS-12** Its charts cover 10 minutes, percentiles are at most 26% high, and selecting text pauses only that part. (docs/observability.md, Dashboard)
- **OBS-13** `latency` splits a route's mean time by module, network, store, ledger and queue, and the parts add up to the latency. (docs/observability.md, Where a route's time goes)
- **OBS-14** A request continues its `traceparent` or starts a trace, with a gateway span, a span for each call, and a server span if it was remote. (docs/observability.md, Traces)
- **OBS-15** Spans have `placewell.module`, `placewell.version` and `placewell.outcome`, and a method's context holds the current span. (docs/observability.md, Traces)
- **OBS-16** Calls follow their parent's sampling decision, and a stopping process flushes spans for up to 5 s. (docs/observability.md, Traces)
- **OBS-17** A program that does not import `placewellotel` links no OpenTelemetry. (placewellotel/placewellotel.go, package)
- **OBS-18** `profile` saves cpu, trace, mutex, block, heap, goroutine or stacks profiles of a program, node, manager or store, one `cpu` or `trace` at a time, and needs no leader for an address. (docs/observability.md, Profiles)
- **OBS-19** A program samples its heap every 2 MiB, unless it sets `runtime.MemProfileRate`. (docs/observability.md, Profiles)
- **OBS-20** Each listed notice appears in `status`, the dashboard and the metrics while its condition holds, or for an hour after its action. (docs/faults.md, Faults that the runtime handles)
- **OBS-21** `job_failing` and `background_failing` cover about the last 30 s. (docs/faults.md, Faults that the runtime handles)
- **OBS-22** Every server serves `GET /metrics` on `--metrics` with no credential, and `up` uses port 7490 of each member. (docs/metrics.md, Metrics)
- **OBS-23** A node exports every metric of this table, prefixed `placewell_`, with the stated labels and meaning; `admitting_version` is 0 when it would admit nothing. (docs/metrics.md, Nodes)
- **OBS-24** The leader exports every metric of this table; `store_problem`, `placement_stuck`, `placement_frozen` and `last_deploy_bad` are 1 in the stated cases. (docs/metrics.md, The leading manager)
- **OBS-25** A store server exports every metric of this table. (docs/metrics.md, Stores)
- **OBS-26** A replica exports every metric of this table; `replica_member_healthy` is 1 only for a trusted member heard within a second. (docs/metrics.md, Managers and embedded stores)

## Test library and trial

- **TEST-1** `Run` runs the body under `Together`, `Apart` and `Shifting`, each with new replicas and empty tables, and the real runtime and gateway. (docs/testing.md, Layouts)
- **TEST-2** `Together` uses one process, `Apart` one for each module, and `Shifting` moves replicas every few milliseconds. (docs/testing.md, Layouts)
- **TEST-3** `Start` opens modules and passes their checks before they may write, and stops the program when the test ends. (placewelltest/placewelltest.go, Start)
- **TEST-4** `RefuseNext` fails the next call with `ErrRefused` without running it, in any layout, and a method's faults queue in order. (docs/testing.md, Faults; placewelltest/faults.go)
- **TEST-5** `LoseNextReply` runs the next call, and then fails it with `ErrUnknown`. (docs/testing.md, Faults; placewelltest/faults.go)
- **TEST-6** `Refusals` and `LostReplies` strike that share of calls, never table operations, and `Heal` ends all faults. (docs/testing.md, Faults; placewelltest/faults.go)
- **TEST-7** `Seed` fixes the sequence of placements and faults, and a failed test logs its seed. (docs/testing.md, Faults; placewelltest/faults.go)
- **TEST-8** A fake replaces a method, with real copies, and calling a method with neither binding nor fake returns an error. (docs/testing.md, Fakes)
- **TEST-9** `statetest` applies a cluster's rules: `Check` returns the error that would reject a deploy, and deploying old tables is a rollback. (state/statetest/statetest.go)
- **TEST-10** After `Deploy` the previous version works and older ones stop; after `Drain` only the newest writes; after `Settle` no older conversion is needed. (state/statetest/statetest.go)
- **TEST-11** `placewellotel.Trace` works in `placewelltest.Config.Modules`. (docs/observability.md, Traces)
- **TEST-12** The trial exits 0 if no promise broke, 1 if one did, 2 with no verdict, and 3 if a host ran out of ports or sent over 1% of requests 100 ms late. (docs/trial.md, Running a trial)
- **TEST-13** Trials use only the public API, can run side by side, and leave nothing running. (docs/trial.md, Running a trial)
- **TEST-14** The trial fails on each of its twelve listed checks, including service that is not back 30 s after faults heal. (docs/trial.md, What is checked)
- **TEST-15** `--audit` races 5% of keyed requests at two gateways and replays 5%, and up to 60,000 records are read back at the end. (docs/trial.md, What is checked)
- **TEST-16** `--report` and `--history` write the listed fields, with latencies within 0.25% and `null` for the infinite or unknown. (docs/trial.md, The report)
- **TEST-17** `trial fleet` gives no verdict if any host's evidence is missing. (docs/trial.md, On real machines)
- **TEST-18** An unknown field in a workload gets a warning and is ignored, and `describe` checks a file and gives a request's digest by the stated formula. (docs/workloads.md, Workload files)
- **TEST-19** `.ci/sabotage` breaks each promise, and a trial, the audit, a simulation or a test notices. Each simulation takes `-seeds N` and `-seed N`. (docs/guarantees.md, v0.9.0)

## Install

- **INS-1** A program needs no generator or config file, only `go build` with Go 1.26 on Linux. (README.md, opening)
- **INS-2** `placewell up examples/hello` starts a cluster of real processes that answers at 127.0.0.1:8080/hello/Ada. (README.md, opening)
- **INS-3** The README's trial command runs 45 modules through two rollouts on 2 cores and 2 GiB, and `go test -race ./...` passes. (README.md, opening)
- **INS-4** The four `go mod` and `go tool` lines start a new program from a copy of examples/hello/main.go. (README.md, A program)
- **INS-5** While `up` runs, `status`, `dashboard` and `deploy .` in that directory reach it. (README.md, A program)
- **INS-6** Started by hand, a program serves every module in one process with data in memory, on `PLACEWELL_HTTP` (127.0.0.1:8080), with `PLACEWELL_CONFIG` (placewell.toml). (main.go, Main)
- **INS-7** `up` starts 3 nodes, 3 managers and one shard of three, with a 2 s lease, and Ctrl-C ends it and its data. (cmd/placewell, up --help)
- **INS-8** Each command of the tutorial gives the output shown. (docs/tutorial.md)
- **INS-9** The archive from `scripts/release` and the four steps give a working cluster under systemd 247, with servers started in any order. (docs/operations.md, Set up a cluster)
- **INS-10** A directory is cross-compiled without cgo for the nodes' platform. (docs/operations.md, Set up a cluster)
- **INS-11** `placewell COMMAND --help` describes each command and flag. (docs/operations.md, Running a cluster)
- **INS-12** `init` writes manager.json, admin.json, viewer.json, node.json and store.json, and `bootstrap` founds the cluster once. (docs/credentials.md)
- **INS-13** Operators' commands use `--credential`, else `$PLACEWELL_CREDENTIAL`, else .placewell/admin.json. (cmd/placewell, init and bootstrap --help)
- **INS-14** Under the units, a node stops before a manager or store on its host, only the node gets SIGTERM, it bounds every step of its own stop, and it restarts a process that the kernel killed for memory. (deploy/systemd, comments)
- **INS-15** A user's binary links no server, Raft, Pebble or PostgreSQL driver. (docs/architecture.md, The code)
- **INS-16** examples/port goes through both steps with only its main.go changed. (docs/porting.md, Porting a program)
- **INS-17** With Go 1.28rc1 the build works with `-tags untested_go_version`. (README.md, Limits)
- **INS-18** The operator's commands and `go run .` build for macOS. (CHANGELOG.md, v0.1.0)

## (1) Stated assumptions and exceptions

- **ASM-1** Clocks run within 10% of the true rate, and a restore or `recover` needs the managers' date about right. (docs/guarantees.md, What they assume)
- **ASM-2** `fsync` is honest, and PostgreSQL has a synchronous standby. (docs/guarantees.md, What they assume)
- **ASM-3** No majority of a group loses its disks or returns with old ones, and if a majority restarts, all members return. (docs/guarantees.md, What they assume)
- **ASM-4** Credential files stay secret; modules trust one another, run as the node's user and are not sandboxed. (docs/guarantees.md, What they assume)
- **ASM-5** A replay is not a new request, so it may carry an older version's answer. (docs/guarantees.md, The promises)
- **ASM-6** A request runs at most once only with a key, and only while the key is kept. (docs/guarantees.md, The promises)
- **ASM-7** Requests may fail under a fault, overload or breaking schema change; a fault is contained only if other machines have replicas and room. (docs/guarantees.md, The promises)
- **ASM-8** Calls sent to a frozen machine wait some seconds, and latency rises when it wakes. (docs/guarantees.md, What faults still cost)
- **ASM-9** A gateway cut off from the cluster but not its clients fails their requests until its lease ends. (docs/guarantees.md, What faults still cost)
- **ASM-10** After a partition the backlog can be refused as overload, for over 10 s on a fleet with no spare CPU. (docs/guarantees.md, What faults still cost)
- **ASM-11** A fleet overloaded until its clients time out may not recover before the load falls. (docs/guarantees.md, What faults still cost)
- **ASM-12** If the managers lose their majority just before a cut, requests wait until there is a leader. (docs/guarantees.md, What faults still cost)
- **ASM-13** Power-loss tests leave out PostgreSQL and drives that lie. (docs/guarantees.md, How they are checked)
- **ASM-14** Servers run only on Linux, the managers' signing key cannot be revoked, and no client's request goes to a canary. (docs/rollouts.md, v0.9.0)
- **ASM-15** A machine needs memory for two versions, and one that just died delays a cut by up to 12 s. (README.md, Limits)
- **ASM-16** A new cluster carries a third to two thirds of its capacity for its first 20 s. (README.md, Limits)
- **ASM-17** Several goals of speed and scale are missed, and machines of one core are nearly full at the brief's peak. (README.md)
- **ASM-18** Every run of a binary must declare the same modules in the same order. (docs/programming.md, Writing a program and Modules)
- **ASM-19** A key gives affinity and not a lock; `open` should not call other modules and may run 30 times slower; package-level data is never freed. (docs/programming.md)
- **ASM-20** `Call` needs the runtime's context; a deadline may come an eighth early; a method's context may be cancelled once it returns. (docs/programming.md, Calls)
- **ASM-21** A local method that ignores its context keeps its caller past the request's deadline, and a recursion that does not wait is limited only in depth. (docs/programming.md, Calls)
- **ASM-22** An error inside the body of a 200 does not stop an Atomic route's commit. (docs/transactions.md)
- **ASM-23** `TellCauses` shows addresses and errors to every client. (docs/programming.md, Routes)
- **ASM-24** Event streams and WebSockets are cancelled when a replica stops, and other endless streams must watch `Draining`. (docs/programming.md, Routes)
- **ASM-25** Every process gets all settings, and those from before v0.7.0 can stay readable in a manager's log files. (docs/programming.md)
- **ASM-26** Two runs of a job can overlap after a pause, and only the earlier one's writes to tables are stopped. (docs/programming.md)
- **ASM-27** `==`, type assertions and `os.IsNotExist` do not work on a call's error. (docs/values.md)
- **ASM-28** Pointer sharing, monotonic readings and spare capacity are lost, and decoded strings share allocations of up to 32 KiB. (docs/values.md)
- **ASM-29** Clients must never take a new key unless `failed` or `aborted`, and a 503 through Go's own transport does not prove that nothing ran. (docs/idempotency.md)
- **ASM-30** GET, HEAD, OPTIONS and TRACE get no key; bodies are held in memory; `Base` must end in an `*http.Transport`; `Patience` must stay well below `--keep-keys`. (client/transport.go)
- **ASM-31** A crash before the token is stored leaves the key `unknown`; whoever has a token can choose the answer; no middleware sees it. (docs/idempotency.md, Settling an unknown request)
- **ASM-32** A replay skips the program's authentication, and a refreshed token gives `mismatch`. (docs/idempotency.md, Who gets a replay)
- **ASM-33** `CallerHeader` needs a proxy that overwrites it. After a change of it or of another such option, a retry may get `mismatch` or `unknown`. (docs/idempotency.md)
- **ASM-34** Answers older than 10 minutes, over 512 KiB or upgraded are not replayed, and a retry after 6 hours runs again. (docs/idempotency.md, Retention)
- **ASM-35** A keyed client cannot poll by redirects, a rewriting proxy must preserve the `Location`'s path, and a refused preflight is a network error. (docs/idempotency.md, Redirects and Browsers)
- **ASM-36** A broken connection is `unknown`, a frozen machine still accepts connections, and a streamed `done` counts only if it ends cleanly. (docs/http.md, Outcomes and Streams)
- **ASM-37** A lasting delay over about 700 ms is treated as overload whatever its cause. (docs/http.md)
- **ASM-38** Streamed responses, compressed hot keys, and routes with under a third of requests delayed are not limited, and unmarked retries prolong an overload. (docs/http.md)
- **ASM-39** Read deadlines do nothing on a pre-read body; a hijacked connection has no `CloseWrite`; a handler sees the gateway's address and no client certificates; a response may gain a `Content-Length`. (docs/http.md, Differences from net/http)
- **ASM-40** `Update`'s function must be quick and pure, and may run several times on stale values. (docs/data.md)
- **ASM-41** A struct in a list, map or pointer needs a `state.Rest` before its fields change, and a derived field goes stale when a version that lacks it writes. (docs/schemas.md)
- **ASM-42** Slots in the last step of a move wait while the new shard is down, a move cannot be cancelled, and with no free byte reads may stop. (docs/store.md)
- **ASM-43** The old primary must be stopped before promotion, only the synchronous standby may be promoted, and the shard serves only while it has one. (docs/store.md, Use PostgreSQL)
- **ASM-44** A database that goes back in time needs `shard resume`; the shard notices by itself only if a witness is left. (docs/guarantees.md)
- **ASM-46** A hung `Job` is not detected, calls from background work or without a deadline never leak, and a shared stall is only reported. (docs/faults.md, Calls that hang)
- **ASM-47** A panic on a module's own goroutine ends its whole process; a module with one replica, or on a machine with no spare memory, is unserved while it changes process. (docs/faults.md, A module that crashes and Replacing a process)
- **ASM-48** `logs` and `backup store` do not go through a follower, and a gateway that loses the leader just before a cut holds requests. (docs/faults.md, A partly broken network)
- **ASM-49** Memory outside the Go heap is not counted, later growth gets room only if traced, and the next version does not inherit that room. (docs/placement.md, What placement cannot do)
- **ASM-50** A fleet with no spare memory cannot regroup until the next deploy, and calls outside requests do not draw modules together. (docs/placement.md, What placement cannot do)
- **ASM-51** A `MaxReplicas(1)` module moves only when its machine is drained or lost, and its calls wait meanwhile, or are refused if it could be waiting for them. (docs/placement.md)
- **ASM-52** An oversize module is started once before its deploy is refused, one that grew fourfold can overfill a machine, and a sampled run can take seconds. (docs/placement.md, What placement cannot do)
- **ASM-53** The judge misses wrong 200s, errors inside a gRPC-Web or Connect stream, unused routes and late breakage, and may blame a dependency that fails at the cut. (docs/rollouts.md)
- **ASM-54** First deploys, rollbacks and repeats are not judged, and a bad version with a breaking change keeps serving. (docs/rollouts.md, Bad releases)
- **ASM-55** `--by` in `history` is not verified, and a standby keeps its memory and its own connections. (docs/rollouts.md)
- **ASM-56** A majority that returns with old disks is not noticed, and the group goes on from the longest log. (docs/recovery.md, Backups and recovery)
- **ASM-57** A server with an empty `--dir` knows only its file's managers, a second death during `replace` may need `recover`, and a group is resized only by restore. (docs/recovery.md)
- **ASM-58** Recovered managers may serve an earlier build, lost members must never return, and a binary that nobody holds must be deployed again. (docs/recovery.md, Recover a lost majority)
- **ASM-59** A recovered shard may lose writes and keys, so a retry may run again. (docs/recovery.md)
- **ASM-60** A restore of a file loses all later writes and keys, and nodes must be stopped to restore elsewhere. (docs/recovery.md)
- **ASM-61** The units are not tested under systemd, all nodes need one architecture, and firewalls must keep idle connections over 3 minutes. (docs/operations.md, Set up a cluster and Ports)
- **ASM-62** Proxies' usual retry settings run requests twice; the supplied files carry no gRPC; nginx waits 500 ms on a dead machine. (docs/operations.md, Put a proxy in front)
- **ASM-63** HAProxy can resend only a request that is whole in its 128 KiB buffer. (docs/proxy.md, v0.9.0)
- **ASM-64** Restarts must be one at a time with a wait, stores must be finished before a shard add, restore or table change, and a module with no room elsewhere is refused until its node is back. (docs/operations.md, Restart or upgrade Placewell)
- **ASM-66** The backup before an upgrade needs the old command, and many fixes need the program rebuilt. (docs/upgrading.md)
- **ASM-67** A build that crashes some seconds after starting may be cut to. (CHANGELOG.md, v0.5.0 Check before upgrading)
- **ASM-68** The macOS builds have not been run. (CHANGELOG.md, v0.1.0)
- **ASM-69** A node passes no arguments, only the binary is deployed, and `deploy` runs it on the operator's host. (docs/porting.md, What to change)
- **ASM-70** `logs` and `why` need a leader, and keep only recent, in-memory data; an empty JSON list may be `null`; charts restart under a new leader. (docs/observability.md)
- **ASM-71** Refusals, replays, the gateway's hop and table operations have no spans, and baggage is not passed on. (docs/observability.md)
- **ASM-72** `/metrics` needs no credential, and its `go_` and `process_` figures describe the server, not the program. (docs/metrics.md, Metrics)
- **ASM-73** Simulated processes share package-level variables, table operations meet no faults, and a seed does not fix the order of concurrent calls. (docs/testing.md)
- **ASM-74** `go run` turns statuses 2 and 3 into 1, network faults need user namespaces or root, and the trial's hosts talk without encryption or authentication. (docs/trial.md)
- **ASM-75** A transaction covers neither a module's memory nor an outside system. Calls side by side in one are not isolated from each other, and a body that will abort may see values of different moments. (docs/transactions.md)
- **ASM-76** After a shard has lost writes, transactions from just before may be half applied. While a deciding shard is down, its transactions' records stay locked on every shard. (docs/transactions.md)
- **ASM-77** Tasks have no order unless they share a key, and a lost attempt that is not `Atomic` can overlap its retry or later tasks. (docs/tasks.md, v0.9.0)
- **ASM-78** A listing is no snapshot: a record whose indexed fields change meanwhile may be missed, or be on two pages. (docs/indexes.md)
- **ASM-79** Nothing may rely on an expired record being gone. (docs/data.md)
- **ASM-80** Healing needs a leading manager, a group that serves and a spare, and leaves out PostgreSQL shards, groups of one and clusters in mid-upgrade. (docs/zones.md)
- **ASM-81** A continuous backup is not encrypted, lacks the managers' state, and refuses PostgreSQL shards. (docs/continuous-backup.md)
- **ASM-82** The audit log has the command's own words, so it does not bind someone who rewrites the command. (docs/credentials.md)
- **ASM-201** A module that is declared `Contained` has no outside effects and leaves no work in memory. The runtime cannot enforce that. (docs/guarantees.md, v0.9.0)
- **ASM-202** Two reads by `Recent` may go back in time, and may show one of a transaction's writes without another. (docs/copied-tables.md, v0.9.0)
- **ASM-203** No manager or store server is resumed from a snapshot of its machine's memory. (docs/guarantees.md, v0.9.0)
- **ASM-204** A request without a key that a client sends again is a new request, even if curl or a browser did that by itself. (docs/guarantees.md, v0.9.0)
- **ASM-205** The judge misses a build that serves well at first and then fails, a route with no requests, and a small slowdown or a leak while requests queue. (docs/judging.md, v0.9.0)

## (2) Where the documents promise less than the brief, or contradict each other

Less than the brief:

- **GAP-1** **At most once "across retries"** holds for a client's retry only with a key, and for 6 hours. A retry may also run again if its key was lost with `--accept-data-loss` or by the restore of a file. (docs/recovery.md)
- **GAP-2** **"Returned or reported as failed"** gains a third outcome, `unknown`, which may never be resolved. A finished request's retry is also told `unknown` if its answer is over 512 KiB or 10 minutes old (docs/http.md, Outcomes; docs/idempotency.md, Retention).
- **GAP-3** **No going back** exempts replays, so version N's answer can reach a request that starts after N+1 has answered. A rollback also serves N's build, even N's own processes, under a higher number (docs/guarantees.md; docs/rollouts.md, The standby).
- **GAP-4** **"Refused with a retryable error"** does not cover every call that cannot be served: `ErrRecursion` is not retryable, oversize values just fail, and calls sent to a silent machine end unknown (errors.go; docs/limits.md; docs/faults.md).
- **GAP-5** **"Any minority of managers"** has an exception: if one member dies while the host of another reboots, or a majority reboots and one never returns, service waits for `recover --accept-data-loss`. (docs/recovery.md, v0.9.0)
- **GAP-6** **"Never answered wrongly"** has exceptions. A majority with old disks, or a database restored with no witness, goes unnoticed; other shards replay answers until the operator's command; and an accepted loss may halve a transaction. (docs/guarantees.md)
- **GAP-7** **The lease** promise assumes clocks within 10%, and is checked only as "admits no request after 10.25 s". The documents do not say plainly when calls already running must stop (docs/guarantees.md; docs/trial.md).
- **GAP-8** **Old requests reading new data** are protected in tables, unless the change is breaking. The program's own database is left to `OlderVersionsGone`. (docs/schemas.md)
- **GAP-9** **600 machines at 250,000 requests a second** are not yet served reliably. (docs/known-issues.md, v0.9.0)
- **GAP-10** **"The runtime alone" places modules**, but the first layout follows the order given to `Main`, the operator is told to warm it up, and a fleet with no spare memory cannot regroup (docs/placement.md).

Contradictions:

- **GAP-11** "Without a fault ... no request fails" conflicts with the known issues on a module's only replica and on many clients that connect at once. (README.md)
- **GAP-12** "Service returns by itself when a fault heals" conflicts with "may not recover" after overload, on the same page (docs/guarantees.md).
- **GAP-14** Event streams and WebSockets end when `Draining` closes (context.go) or 3 s later (docs/programming.md), and a stopping node gives event streams a minute (docs/operations.md).
- **GAP-18** Adding a field "fails no request", but a record's 1 MiB includes the fields that only other versions declare. (docs/limits.md)
- **GAP-20** A call's error "is the method's own, or matches ErrRefused or ErrUnknown" (method.go), which leaves out `ErrPanicked`, `ErrRecursion` and oversize or cyclic values (errors.go; docs/limits.md).
- **GAP-23** The client resends "only when that cannot run it twice" (client/transport.go), but it retries broken connections and gives GET, HEAD, OPTIONS and TRACE no key, so those can run twice (docs/idempotency.md).
- **GAP-26** A rollback after a breaking change is "Rejected" (docs/data.md), yet `rollback` has `--allow-breaking`, and no page says when that applies.
- **GAP-27** The rollback window is an hour after the old version exits (docs/data.md), or an hour after a rollout (state/statetest/statetest.go). The standby puts 5 minutes between them.
- **GAP-28** Background work's context ends "just before the next cut" (docs/programming.md), or "at" it (module.go).
- **GAP-29** A process that outgrows `--module-memory-mib` is replaced (CHANGELOG.md), but only beyond 144 MiB or 9% more (docs/faults.md).
