# Errors across processes

**Superseded** by [declared errors](declared-errors.md). This mechanism has been deleted.

**Problem.** `errors.Is` and `errors.As` must give the same answers whether a call was local or remote, with nothing to register.

**One path.** A local error is taken apart just as a remote one is. So whatever is lost, such as `==` or a field that cannot travel, is lost
under `go run .` too, and not first on the day that the planner splits two modules. It also gives one place where a refusal that a method
passes up stops matching `ErrRefused`. That has to hold for an error whose own `Is` method claims a refusal, which a test covers.

| Way to recognise an error | Why not, or why |
| --- | --- |
| Register each type and sentinel | A forgotten one works locally and fails remotely |
| Type name and text | Two packages' `errors.New("not found")` become one error: a wrong answer |
| Rebuild only the type that `As` or `Is` is asked about | Misses interface targets such as `net.Error`, and `Is` methods such as the one that makes `ENOENT` match `fs.ErrNotExist` |
| **Its place in the binary** | Both ends are one build. Chosen |

Only the last was built; the others fail on paper, and each failure is a sample in `TestErrorsMeanTheSameInAnotherProcess`, which compares
errors sent by a second real process with the originals.

A type travels as the offset of its descriptor, which is only looked up in the linker's list of types. A sentinel travels as the offset of its variable.

## A copy must not lie

The first design rebuilt an error one level deep. A field of type `error` held our own link, and any other interface was left nil. An outside check
found both: `url.Error.Timeout` asserts on its field and so said false, and `UnmarshalTypeError.Error` ran on a nil `reflect.Type`. My test had
compared only `Is` and the type that `As` found. It now calls every method without arguments, and reads every exported field, of some 80 errors and of random trees of them.

| Way to be faithful | Why not, or why |
| --- | --- |
| Give the link `Timeout` and `Temporary` | Mends one report. `OpError.Timeout` also asserts on `*os.SyscallError`, and users' methods on anything |
| Hand the original to a local caller | Local and remote would differ |
| Call every method of a partial copy, and compare | A method may have effects, or block |
| Withhold every partial copy | Loses `tls.RecordHeaderError`, and each API client's error that holds an `*http.Response` |
| Withhold a partial copy unless its methods are only `Error`, `Unwrap`, `Timeout` and `Temporary` | Built first. It hid an error with a channel and a `StatusCode`, which v0.4.0's docs promised to find |
| Compare every method that takes no argument | `Stop() bool` has the signature of `Retryable() bool`. And listing methods by reflection makes the linker keep all of the program's |
| **Copy through interfaces; also compare accessors of conventional names, and let `Is` pass** | Chosen. An error with a lost field and a method of another name is still hidden, and logged |

**The returned error's own type** matters to `os.IsTimeout` and `err.(net.Error)`. A link with `Timeout` and `Temporary` would satisfy both, but `errors.As` would
then stop at the link, and a `net.Error` that it found would no longer be a `*url.Error`. Returning every error as a true copy would lose sentinels made
at run time. So only a timeout is returned as a copy, and only if each error in it is a value, a variable, or of package `net`, `os` or their kin.
The price is that `errors.Is` no longer matches such a timeout with a pointer of those packages that was made at run time.

**An offset is now followed.** `err.Err == io.EOF` and `e.kind == KindMissing` need the receiver's own variable, and Go keeps no list of variables.
The offset has a checksum with the pointer's type, and must lie in the binary's data. That stops damage, not a forger; but the sender has
proved that it is this build, and can call any method already.

**What is still not faithful.**

- A sentinel made at run time cannot be told from a fresh error. In a field, a true copy would fail `errors.Is`, and a link shows in `%T`. The
  property test found the second. Errors from `errors` and `fmt` stay links unless that changes the holder's text; other types are copied.
- An error around a withheld one is still found, if the four methods agree. Another of its methods could assert on the inner type, and get a different
  answer. The alternative hides an application's own error type whenever it wraps, say, a validator's.
- A method that reads a package-level table of the sender's reads the receiver's.

Encoding, decoding and one `errors.Is` of a wrapped `fs.PathError` took 17 µs and 161 allocations before, and 9 µs and 40 after, on a busy
machine, since `Is` no longer rebuilds an error of another type. Its encoding grew from 271 to about 450 bytes.

## What went wrong

- The first test with a real `os.Open` error failed. `syscall.Errno` is a `uintptr`, which the codec refuses, so it arrived as errno 0 and
  matched nothing. Within errors, it now travels as a number.
- "Near the binary" was going to be the test for a package-level variable. Go 1.26 starts the heap at a random address, so in a large fleet
  some process would sooner or later have had its heap there. `runtime.AddCleanup` now confirms it.
- An error that holds its cause in a field would be sent twice at each level, once as a cause and once as a field. The field is now a reference.

## The price

It leans on two things that Go does not document as stable: `reflect.typelinks`, which the runtime keeps for outside users, and the empty
`Cleanup` of a variable that cannot be freed. If the first goes, the build fails; if the second changes, the test does.
A sentinel made at run time, such as one from `fmt.Errorf`, is still recognised by type and text. With inlining off, as in a
debugger's build, that is every sentinel, and the tests of namesakes and of `==` fail.
