# Recursion and deadlines

**Problem.** Two modules called each other without end. In one process the stack overflowed, which ends the process. Across two, a call's
frame carried the time that was left, so each hop added its trip to the deadline. A chain that was nearly all trips never reached it, and one
request took 9.4 GiB.

## Depth

A method's context is a frame, which all calls of that method in a request shared, so that a call [allocates nothing](local-call.md).
A shared frame cannot say how deep it is.

| option | why not |
| --- | --- |
| Count the request's calls under way | It is the depth only without a fan-out, and differs with the placement |
| Allocate a frame whenever the depth is not the method's usual one | A method that is called from two levels is common, and would allocate |
| **A frame for each method at each depth at which the route has run it** | Kept. Only the first 16 depths get one, so a recursion does not enlarge later requests |

Only the last was built. Alternating runs of `BenchmarkCall/local` on a busy host gave 65.0 to 67.0 ns before, and 65.8 to 67.7 with both
this and the counters for [stalled calls](stalled-calls.md).

The limit is 1,000, not 100, since walking a tree by calls is legitimate. An error that each level wraps would pass the 256 links that
[may travel](errors-across-processes.md) and lose its cause, so each recursive call hands up the bare error.

## Width

Depth alone ends nothing: a method that makes three calls and ignores their errors makes 3^1000. Made side by side, they fill memory long before
any is deep. So a recursion has a record in each process, which counts its calls under way, up to 8,192, and fails all its later calls once either
limit is passed. A flag in the reply spreads that upwards, whatever the methods do with their errors. The record goes when the recursion has unwound, so
a job, which is one long request, can go on.

Only calls in a cycle touch the record, which takes a lock. Within a process, the edge that closed a cycle is marked when it is first seen. Between
processes a call carries the last four methods by which its chain entered one. Beyond a depth of 32 every call counts. So a plain fan-out has no limit.

| three calls a level, errors ignored, no deadline | calls made in one process | in two |
| --- | --- | --- |
| in turn | 27,768 | 26,958 |
| side by side | 9,069 | 47,778 |

**Not bounded:** a method that starts two calls on goroutines with `context.WithoutCancel`, and returns without waiting. It has few calls under way.

## Deadlines

An absolute deadline needs clocks that agree, which nothing else here assumes. A call now carries both. The difference between them is the trip
plus the offset between the clocks, and the least difference on a connection in the last second or two is the offset plus the quickest trip.

- If that is between 0 and an eighth of the call's time, the clocks are taken to agree, and the deadline is the caller's own. A clock that is
  ahead then costs a call at most an eighth.
- Otherwise the deadline loses this call's excess over the least, and 1 ms for the quickest trip. It can then still grow, if the quickest
  recent trip took longer than that.

Stamps come from the monotonic clock, so a step of the wall clock fails no call.

**Wrong guess.** With exact monotonic deadlines, the scenario still saw one grow by 168 µs. `time.Now` reads two clocks, and a thread can be
preempted between them; a deadline that is sent as an argument keeps only the wall clock's. The deadline is now rebuilt from the stamp.

A method now sees its deadline pass before its caller does, and could have answered with a plain error first. It answers `unknown`, as a local call does.
