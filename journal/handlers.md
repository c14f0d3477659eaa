# Handlers as under net/http

## The problem

An outside check found keyed responses that were cut short and still `done`, lost content types, 504 for clients that half-close, a panic in gin, and
temporary files that stayed. Only the express lane had been compared with net/http. `e2e/handlers` now runs the same handlers under net/http and in a real cluster.
On a65e469, 180 of its 315 pairs of case and protocol differed at a remote gateway. Many share a cause, such as the missing context values.

## Decisions

**A declared length.** The gateway removed `Content-Length` from a keyed stream, so that the client could not have it all before it was stored. That also removed the only sign
of a short body. Now the length stays and the last byte is withheld. The process counts bytes as net/http does, and a short response is `failed`.

**A client that stops sending.** Over HTTP/1 a server cannot tell a half-close from a close until it writes.

| option | result |
| --- | --- |
| Ignore the end of the client's input | Not built. Handlers would never learn that a client had left |
| Probe with an early byte of the response | Not built. It differs from net/http, where the context does end, and costs a packet |
| End the call's stream (`kindEnd`) | Not built. Released programs ignore it, and would no longer be cancelled |
| **Kept:** a flag on the cancel frame, which says that the caller still waits | The handler's context ends, and its answer is delivered. A released program takes it for a plain cancel |

The gateway reads ahead of the handler, so the process holds the cancellation back until the handler has read the body.

**More about the connection, without a new format.** A format 2 would have had to be announced in the program's description, which an older manager drops.
A reserved header would be visible to the handlers of older programs. The details travel as a path value with an empty name instead, which no pattern can have.
Their presence also tells a process that the gateway takes interim responses.

**HTTP/1.0.** A body without a length ends where its connection does, and nginx speaks HTTP/1.0 upstream by default. Resetting on failure would not cover a gateway that is killed,
so the socket has `SO_LINGER` 0 from the head until the response is whole. Under TLS the socket is closed first, since `close_notify` would announce a clean end.

**Temporary files of a copied request.** net/http leaves these too, since the form is stored only in the copy.

| option | result |
| --- | --- |
| Parse the form before the handler | Not built. It breaks `MultipartReader` and proxies |
| A private `TMPDIR` that is swept | Not built. It moves every temporary file of the program, and a sweep cannot tell whose a file is |
| When the parser passes the last delimiter, look among the process's open files for one that ends as a part did | Shipped in v0.5.0, and removed. A form with `quantity=1` claimed and deleted another request's CSV that ended in `1` |
| **Kept:** remove the files of the request itself, as net/http does | A handler that parses a copy must call `RemoveAll`, as under net/http |

A process that is killed leaves its files.

## Found on the way

- A handler that called `runtime.Goexit` was never answered for, and its call kept the connection from draining.
- A keyed event stream that a rollout ended was stored as `done`.
- A trailer that was also set before the head was sent twice, or with its old value.
- A client's half-close ended both directions of an upgraded connection.
