# The copies of a large body or result

**The problem.** A large body took two to four times as long as with `net/http`, and a large result of a call left five times its size in garbage. [Earlier work](other-calls.md#streamed-bodies) had removed wake-ups, and not copies.

## The count

These are the copies of each byte outside the kernel, on one machine. TLS between two machines adds two at the sender and one at the receiver.

| Step | Before | Now |
| --- | --- | --- |
| Into the response's buffer | 1 | 0 for a write of 32 KiB or more |
| Behind a chunk's head | 1 | 0, since the head goes beside it |
| Into a frame | 1 | 1 |
| From the frame into the stream's buffer | 1 | 1 |
| From there to its reader, and moving what is left | 1 to 2 | 0, since the two swap buffers |
| Joining chunks that came together | up to 1 | up to 1 |
| Growing the encoder's buffer, for a large value of small parts | about 4 | about 1, from the pool |

One cost was no copy at all. The watch for requests with two lengths looked at every line of every body, which was 30% of the time in which an upload came in. It now skips a body whose length was declared.

## The figures

`go -C bench test ./features` ran on three cores of a shared host, without these changes and with them in turn. *Near* is through the handler's own machine, and *far* through another, with TLS.

| ms | Before | Now | `net/http` | Through its reverse proxy |
| --- | --- | --- | --- | --- |
| 256 MiB down, near | 230, 267, 255 | 206, 208, 190 | 95 to 100 | 200 to 227 |
| The same, far | 425, 463, 501 | 404, 417, 397 | | |
| 256 MiB up, near | 415, 454, 435 | 368, 382, 354 | 135 to 148 | 164 to 197 |
| The same, far | 578, 688, 659 | 551, 586, 511 | | |
| 1 MB each way, near | 5.1, 5.0, 5.0 | 4.3, 4.0, 4.3 | 1.6 to 1.9 | 2.6 to 3.1 |
| The same, far | 6.4, 6.4, 6.4 | 5.8, 5.6, 5.8 | | |
| A call's result of 1 MB of bytes | 2.0, 2.1, 2.1 | 1.8, 1.7, 1.9 | | |
| Of strings | 4.9, 6.0, 4.9 | 3.2, 3.2, 3.7 | | |
| Of nested structs | 10.9, 11.8, 11.8 | 9.7, 10.6, 10.9 | | |
| Of 300 bytes of those | 0.055, 0.067, 0.061 | 0.063, 0.071, 0.085 | | |

So most took 10 to 20% less, and **a large body still takes 2 to 2.6 times as long as with `net/http`,** or 3.2 to 4.2 across machines. The last row is probably noise, since the codec's own benchmarks lost only about 25 ns on a small value of pointers, and less on others.

## What lost

Two or four frames in each write gained nothing, and four lost about a tenth, in one run each. That is [what we found before](other-calls.md#streamed-bodies).

## What stands in the way

- **A second process.** Go's own reverse proxy is the fair limit for a gateway. A download now takes about as long as through that.
- **A `POST` starts only once it is [whole](uploads-are-whole-first.md).** So it is written to the page cache and then sent on, one after the other, and each half takes about as long as `net/http` takes for all of it.
  Handing the file itself to a process on the same machine would nearly remove the second half. It was not built, since it would be a second way for a body to travel.
- **Encryption** between machines takes about 0.45 ms for each megabyte at each end.
- **A value of many small parts** spends its time in the allocator and the collector, as a copy that is written by hand does.
