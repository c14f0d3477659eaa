# Arguments, results and errors: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## Supported types

| Type | Note |
| --- | --- |
| Booleans, numbers, strings, arrays | Floats keep their bits. |
| Slices, maps, pointers | Nil and empty stay distinct. Spare capacity is dropped. A map's keys have a rule. |
| Structs, generic and recursive types | Unexported fields are copied, so `big.Int` and `sql.NullString` work. |
| `time.Time`, `*time.Location` | The monotonic reading is dropped. `Local` is the same on every machine. |
| Generated protobuf messages | Oneofs and unknown fields are kept. A set extension fails the call. |
| Types with `MarshalBinary` or `MarshalText`, and the matching `Unmarshal` method | The methods are used if the type's fields cannot travel, as for `netip.Addr`. They are also used if it has an unexported pointer, unless they would lose something that a copy keeps. The copy then takes the pointers that they restore. A type with a mutex must take it in those methods, if other goroutines use the value meanwhile. |

Interfaces other than `error`, functions, channels, `uintptr` and the types of `sync`, `unique`, `weak` and `hash/maphash` are not supported. If a contract uses
one, the program stops at start-up and prints the path to the field.

- A value is copied as a tree. Two pointers to the same value arrive as pointers to two separate copies, and a cycle fails the call.
- A named time zone keeps its rules, since every program carries the zone database. If that lacks the name, or the receiving machine's own database has other rules, a time keeps only its offset, and a `*time.Location` fails the call. All times in one zone arrive with one
  `*time.Location`, which is not the sender's. Compare times with `Equal`, and not with `==`.
- The strings of a remote call share allocations of up to 32 KiB, so keeping one small string keeps that whole block alive. Use `strings.Clone`
  on a string that you keep for long.

## Errors

An error crosses a call as its text and as what the program declared. Declare each error that a caller looks for, beside the contracts that return it:

```go
var Reserve = placewell.Method[Hold, Receipt]("inventory.Reserve")

var ErrNoItem = placewell.Sentinel(errors.New("no such item")) // for errors.Is
var _ = placewell.ErrorType[*SoldOut]()                        // for errors.As

var _ = placewell.Sentinel(redis.Nil)                          // another package's sentinel
var _ = placewell.ErrorTypeOf(status.Error(codes.Unknown, "")) // a type that its package does not export, here gRPC's
```

A declared type must be valid as a result, or have another form, or the program stops at start-up. Declare errors in package-level variables or in `init`,
since a declaration after `Main` has begun panics. An error that callers only print or log needs no declaration.

Also declare each type with its own `Is` or `As` method that a method may return, such as gRPC's status. Libraries ask every error that they are given about their own errors,
and only that method could say no. For hashicorp's multierror, the example is `errors.Unwrap(multierror.Append(io.EOF, io.EOF))`.

`errors.Is` and `errors.As` then answer for a call's error as they would for the original. That holds for wrapped and joined errors, for errors with their own
`Is` and `As` methods, through any number of calls, and for an `error` inside an argument or result. The one difference is that `ErrRefused` stops matching.

- The returned error is a wrapper, so `==`, type assertions and what is built on them, such as `os.IsNotExist` and pkg/errors' `Cause`, do not work on it. A timeout still satisfies `os.IsTimeout` and `err.(net.Error)`.
- `errors.As` gives the receiver's own sentinel, or else a new copy. A copy of a pointer is never `==` to an undeclared sentinel, and no panic says so. So ask `errors.Is` about the call's error, and not about a copy.
- In a copy, a field of type `error` holds the true sentinel or a true copy if that is declared, and a wrapper otherwise.
- A declared value is read as a result is, so no other goroutine may be writing it. The runtime never reads the fields of an undeclared error.
  It calls only the methods `Error`, `Unwrap`, `Is`, `As`, `Timeout` and `Temporary`.

## A missing declaration

If the original may have matched a target that is not declared, `errors.Is` or `errors.As` panics, with a message that says what to write. It does so in local calls,
tests and `go run .` too, and also when a library asks. If nothing in the original could have matched, the answer is false as usual.

| The question | It panics if the original held | To fix it, declare |
| --- | --- | --- |
| `errors.Is`, for an undeclared error | An undeclared error with the same type and text | The sentinel |
| | An error of an undeclared type that has an `Is` method | The sentinel, or that type |
| `errors.As`, for a type or an interface | An error of an undeclared type that fits it. Any type of a package is taken to have that package's unexported methods | That type |
| `errors.As`, for an undeclared type or interface | An error of an undeclared type that has an `As` method | What is asked for, even if it is an interface, or that type |
| `errors.Is`, for a sentinel that a loop declares | A sentinel of that loop whose text differs between processes | Each on its own line |
| `errors.As`, or `errors.Is` for an undeclared error | A declared value with a cycle, or more than the limits allow | Nothing; return less |

Recovering from the panic does not hide it. It is always logged. For a returned error, the request also ends as if its handler had called `Fail`, `placewell status` shows the notice
`undeclared_error`, and a `placewelltest` test fails. Like any panic, it ends the process if it happens in a goroutine of your own that does not recover.
