# Errors across processes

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

Only the last was built; the others fail on paper, and each failure is a sample in `TestErrorsMeanTheSameInAnotherProcess`, which compares 17
errors, sent by a second real process, with the originals. A position-independent binary was tried by hand on a local cluster.

A type travels as the offset of its descriptor, and a sentinel as the offset of its variable. An offset from a socket is never followed: a
type is looked up in the linker's list of types, and a sentinel is only compared.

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
debugger's build, that is every sentinel, and the test of two namesakes fails.
