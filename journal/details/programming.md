# Writing a program: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## Modules

| Declaration | Meaning |
| --- | --- |
| `Define(name, open, ...)` | Each replica gets its value from `open`. `placewell.New[T]` opens a zero value. |
| `DefineWith(name, open, ...)` | `open` also takes the module's settings. |
| `Bind`, `BindKeyed` | Implements a contract. With `BindKeyed`, all calls with the same key go to one replica, which is called the key's owner. |
| `Route`, `Mount` | Serves an `http.ServeMux` pattern with a method, or with any `http.Handler`. |
| `Isolated()` | The module shares its process with no other. |
| `MaxReplicas(n)`, `MaxShare(f)` | Each version runs the module on at most `n` machines, or on that share of the machines. `MaxShare` always allows at least two. |
| `RequireLabel(l)` | It runs only on nodes started with `--label l`. |
| `Resumable()` | It stays open for a quick rollback. |
| `Check(f)` | A new version must pass this test before it serves. The test may call methods and read tables, but may not write to tables or begin a transaction. If it is refused, it is tried again for 30 s. |

Replicas start and stop while a process runs, so keep lasting state in a table or a database.

Owning a key is not holding a lock. Two replicas can get calls for one key at once, because two versions overlap during a rollout. Keys also move to other
replicas when they are hot, or when their owner is overloaded or stops answering.

**Starting.** `open` should not call other modules, which may not be running yet. Its `ctx` ends as `Close` begins, so that its goroutines stop, but calls, tables and tasks accept it for the first 30 s of `Close`. That does not hold for a context that you derive from it with a cancel or a timeout. For those, for a longer `Close` and for other libraries, start from `context.WithoutCancel` of it. If `open` fails, it is
retried with back-off, and `placewell status` shows why.

During a rollout, `open` gets only the CPU that requests can spare, so one second of work may take 30 s or more.
When a module moves into a process that is already serving, its `open` shares the CPU with that process's requests.

**Stopping.** A replica finishes its calls and their goroutines, and then its `Close()` or `Close() error` runs, if it has one. Keep large data in the module's value,
because a package-level variable is not freed when the module moves away.
A version's modules all close together, so a call from `Close` is then refused. To hand something to another module, send it a task, which the next version runs.

If a call, a task's attempt or background work still hangs when its process must end, `Close` runs beside it, and has 30 s. That is after 90 s, or at once in a process that is
replaced and has only leaked calls left. If the call then returns, its caller gets `ErrUnknown`. So `Close` should take the same locks as the module's calls do.

## Calls

`Call` needs a context that comes from the runtime, such as a request's or a method's, or one that is derived from it.

| The error | What happened |
| --- | --- |
| is the method's own | The call ran. |
| matches `ErrPanicked` | The method panicked, and the panic is logged. |
| matches `ErrRefused` | It never started, and the runtime has already tried other replicas. |
| matches `ErrUnknown` | It may have run, once. The runtime never sends it again. |

Suppose that A calls B, B's call to C is refused, and B returns that error. B did run, so the error that A gets does not match `ErrRefused`.
`Retryable(err)` is true for both B's error and A's, and means that the same work may succeed later.

These rules hold wherever the method runs:

- Arguments, results and errors are copies. With an error, the result is the zero value.
- An error that a caller looks for with `errors.Is` or `errors.As` must be declared, with `Sentinel` or `ErrorType`.
- The method's `ctx` has the caller's deadline and cancellation. If the call outlasts that deadline, its error matches both `ErrUnknown` and the
  context's error.
- That `ctx` may be cancelled once the method returns, so do not hand it to work that goes on afterwards.
- Context values are hidden from the method. Pass strings with `WithMetadata`, and read them with `Metadata`.
- Modules may call themselves and each other. A recursion that passes a limit on its depth or its number of calls fails with `ErrRecursion`,
  and so do its other calls until it has unwound.

A local and a remote call differ in three ways:

- A remote call's values have a limit on their size.
- If two machines' clocks differ, a remote method's deadline may come early, by up to an eighth of the time that was left.
- A local method runs on its caller's goroutine. If it ignores its `ctx`, the caller stays blocked even after the request's deadline. To be able to
  stop waiting, give the call a deadline of your own with `context.WithTimeout`. The HTTP client is answered on time in either case.

## Outcomes

Every response tells the client an outcome. It depends on how the handler ends, and on whether the request has a call or
table write *in doubt*, which means one that ended with `ErrUnknown` or is still running:

| The handler | Nothing is in doubt | Something is in doubt |
| --- | --- | --- |
| calls `Fail(w, r, err)`, or panics | `failed` | `unknown` |
| answers with an HTTP, gRPC or Connect error | `done` | `unknown` |
| answers in any other way | `done` | `unknown`, unless all that is in doubt is detached work that is still running |

An error becomes `unknown` because it would invite the client to repeat work that may have been done. So does a success, since it would vouch for work that
may not have been. There are two exceptions, which are `done`:

- The request is a `GET`, `HEAD` or `OPTIONS` without an idempotency key, and the status is below 500.
- The handler calls `placewell.Succeed(r.Context())` before it answers with a status below 400. Do that if your answer is true whether or not the call ran, as when the call
  was optional or you have repeated it safely.

A call or write that is still running when its context ends counts as an `ErrUnknown` from that instant. A request's context ends as its handler returns. If the outcome becomes `unknown` while the handler is streaming, its
next write fails. A gRPC or Connect stream's last message counts as an error if it is compressed with anything but gzip.

The cause of a failure is recorded and is not sent to the client. With `TellCauses()` on any module,
responses also give the cause, and errors name the machines that they crossed. Use it only if every client may read your addresses and errors.

## Settings and secrets

```go
type Settings struct {
	Password string
	PoolSize int           `toml:"pool_size"`
	Timeout  time.Duration // write "1m30s"
}

func (s *Settings) Defaults()       { s.PoolSize = 4 } // optional
func (s *Settings) Validate() error { ... }            // optional

var billing = placewell.DefineWith("billing", func(ctx context.Context, s Settings) (*Billing, error) { ... })
```

The module reads the table `[billing]` of a TOML file. `go run .` and `placewell up` use `placewell.toml` in the program's directory, unless
`PLACEWELL_CONFIG` or `up --config` names another. `deploy` ships only the file that `--config` names. Without that flag it keeps the serving
settings, and `--no-config` clears them. Settings are part of the version, so changing them is a deploy.

The open function takes the settings by value. A map that the file gives in braces, as in `discounts = {autumn = 5}`, replaces the one from
`Defaults`. Entries under a header such as `[billing.discounts]` are added to it. A list always replaces its default.

A byte order mark or CRLF line ends make no difference. A file is refused if any part of it could be meant in two ways:

- a duration with no unit, or a `time.Time` with no zone;
- two keys that differ only by case;
- a list of the wrong length for an array, or a table in place of a list;
- an unquoted decimal with more digits than a `float64` keeps, for a type that reads text.

Settings may hold secrets:

- Commands and logs name settings, and do not show their values or the keys of their maps. Where an error or a panic quotes one, it reads `[value of billing.dsn]` instead: in commands,
  traces, a task's stored error, a cause that `TellCauses` sends, a crash report, and any error that is logged through `placewell.Logger`.
  Your own code gets its errors unchanged. Placewell does not edit your responses, or anything else that you log.
- The managers' disks and backups hold the file encrypted, under a key in `manager.json`, so keep that credential apart from them. A backup from before v0.7.0 holds them unencrypted.
- Every process of the version receives the whole file.

## Goroutines that outlast a request

| The goroutine | Give it | What waits for it |
| --- | --- | --- |
| Finishes a request's work in a few seconds | `context.WithoutCancel(ctx)` | Whatever closes its module, such as a rollout, a move or a drain, for up to 30 s |
| Does work that a request waits for, as a pool's worker does | The context of each piece of work | The request that waits |
| Does work that belongs to no request, as a flusher or a poller does | `state.Outside` of the `ctx` of `open`, or make it `Background` work | With the `ctx` of `open`, only your own `Close` |
| Must finish even after a crash | Nothing; send a task instead | |

The runtime learns of the first kind when it, or a goroutine that it started, first makes a call or write with that context. If its module has already finished its requests and is closing,
that first step fails with `ErrRefused`. So short work is either done whole or not begun, unless the process crashes, its machine loses its lease or the store fails. A very busy process may forget a goroutine that has made no step for a minute.

Never give a flusher or a poller the context of whichever call came first. A request's would delay every rollout by 30 s, unless the goroutine returns when `Draining(ctx)` closes.
A job's would have its writes refused once the job has moved. What a flusher writes is in no transaction, so it stays even if the request that caused it aborts.
