# A copy, and a context that its module has kept

**Problem.** A copy of a request runs in the same module value as real requests, and may find a real context there. A profiler label marked the copy's goroutines, and the
process refused them such a context, but only until 5 s after the copy. A goroutine that tried again each second made 266 real writes in [a check](check-copies-of-requests.md).

Reading the guard showed three more ways past it:

- A timer's goroutine descends from none, so `time.AfterFunc` with the context of `open` wrote at once. The check had recorded no effect for that case, and a test now shows one without the fix.
- A batcher that `open` or `Background` has started is never marked.
- The context of an earlier request, kept with `context.WithoutCancel`, was not looked at.

| Option | Verdict |
| --- | --- |
| A mark that never runs out, and nothing else | It misses timers and batchers. A copy is also the first request of each new process, so a worker that a module starts lazily would be refused for good |
| Forbid writes before the cut | That held already. The old version runs two of the three copies, and the new one's goroutine only has to wait for the cut |
| Give copies their own module values, or processes | It is the only whole answer, and doubles a version's memory and its time to start |
| Forbid a `Contained` module's request to write after it has ended | An honest write in a goroutine, such as of a time of last use, would be lost or not by a race |
| **The contexts of `open` and `Background` never write, and the mark is for life** | Chosen |

**The first rule is about the context,** so it needs no knowledge of goroutines or of time, and a program meets it in its first test. It costs an honest module little. `open` could not write before a cut anyway.
`Background` runs on each replica for the sake of that replica's memory, which it either refreshes or flushes, and a flush is what the declaration forbids. A consumer of an outside queue becomes a `Job`, or moves to a module of its own.
The rule travels in the calls' metadata, so a refresher can still call any module.

**The second covers calls to modules that are not `Contained`, and the contexts of jobs and ended requests.** A marked goroutine may still use the context of a request or task that is running, because a copy may
have started a worker of a shared pool, and copies come first in a new process. A tester then wrote 48 rows with the context of a long poll, so the copy's own handler has no such exception. If it is refused after its copy has ended, the process asks to be replaced. That ends a loop of retries, and lets a real request start the lazy worker afresh.

**What no rule can see** is work that a copy leaves in memory for a real request, task or job, which then does it with its own context. A goroutine that borrows the context of a running request looks just like a pool's worker, and a timer can borrow a job's too. That is the declaration's own meaning, like sending no mail.
