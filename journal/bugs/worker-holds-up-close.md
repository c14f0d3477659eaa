# A worker that stops only at an error holds up Close

This bug is open. It is the cost of [an earlier fix](context-of-open-ends-before-close.md).

- **Found by:** the model that made that fix, by reading.
- **How it shows:** A worker uses the context of `open` until an operation fails, and `Close` waits for it. `Close` takes 30 s. Nothing is lost.
- **Why it stays:** The runtime cannot tell two histories apart. In both, the context has ended, `Close` is waiting, and a goroutine makes one write after another.
  In the first, it is a flusher that stores what its module has acknowledged, and a refusal loses that. In the second, it never looks at its context, and waits for a refusal.
  The same holds for reads, which a flusher may need before it writes.
- **Test:** `TestAWorkerThatStopsOnlyAtAnErrorDoesNotHoldUpClose`, as an expected failure.
