# A check of declared errors, detached goroutines and heartbeats

A model that wrote none of this code read it and tried it on real processes, on three cores of a busy host. Its judgments are model-labelled.

## Errors

Sixteen errors, of pgx, go-redis, gRPC, Connect, `net/http`, two multierror packages, pkg/errors and others, met twenty questions, among them those of a Connect handler, a retry library,
OpenTelemetry and `slog`. Each was asked in plain Go, after a local and a remote call, and inside a result. Placement changed no answer, and no `errors.Is` or `errors.As` was silently wrong.

| Found | Now |
| --- | --- |
| `*connect.Error` and `*json.UnmarshalTypeError` could not be declared | `ErrorTypeVia` declares any type, and the second is built in |
| [A reset HTTP/2 stream raised a false alarm](bugs/reset-stream-raises-false-alarm.md) | Fixed |
| [A loop's sentinel was missed in another process](bugs/loops-sentinel-misses-in-another-process.md) | Fixed |
| An undeclared gRPC status or multierror makes a Connect handler panic, since only its own `Is` or `As` method could say no | It stays. One declaration ends it, and the manual says so |
| go-redis hides the type that `IsLoadingError` asks for | It stays. The method must ask |
| The copy from `errors.As` is not `==` to an undeclared pointer sentinel | It stays. Nothing tells a sentinel from a fresh pointer |

The package lost its `unsafe`, but grew to 1,330 lines. By my reading, each of its larger parts keeps some right answer from becoming an alarm or a silent one, so I dropped none.

Two outside cases pass once their sentinels are wrapped in `Sentinel`, and values-survive passes as it is.

## The rest

- **Detached work** had two writes 7 s apart, in a plain goroutine, an `errgroup`, a `singleflight`, a timer and a pool, through deploys and a rollback. No second write was lost. A pool's workers hold each drain for 30 s.
  Two bugs were [the cost of a census](bugs/census-stops-a-busy-process.md) and [a context of the program's own](bugs/own-context-is-not-seen-as-detached.md).
- **A job** that missed its heartbeat was logged and started again. Its late writes, and those of a former run's goroutine, were refused.
- **Overload** of both replicas, by calls that became 50 times heavier, gave the same as v0.6.0. In three runs each, 142, 169 and 162 heavy requests were answered, against 71, 230 and 166. Both recovered within 4 s.
  With half as much load again, both collapsed at times, and one run of three in each took 10 s or more to recover.
- **Map keys** of 24 types were compared with v0.6.0. Those that were right and are now refused hold a time in UTC or `Local`, such as `pgtype.Date`, or a pointer that was nil, such as `url.URL`. That is [by design](bugs/map-by-day-misses-after-call.md).

## The tests that were replaced

Most of the old tests of `travel` were about locks and memory that it no longer touches. The others have successors as strict, except `TestErrorsInsideValuesTravel` and `FuzzDecode`, which I put back.
The two tests of a job's flusher now assert the opposite on purpose, as the manual does. The tests of a hung job and of spinning calls are stricter.
