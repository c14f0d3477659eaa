# A goroutine that used the outer context missed its transaction

- **Found by:** a model, by reading. The manual warned of it, and nothing refused it.
- **How it showed:** A body started a goroutine, whose closure held the context from outside `Atomically`. The write was made at once, and stayed when the body failed.
- **Cause:** The guard went by goroutine, so it knew only the one that ran the body.
- **The first fix was wrong:** It refused the outer context to every goroutine while a body ran. So a job's workers that shared one context failed whenever two overlapped.
- **Fix:** A body sets a profiler label, which its goroutines inherit. They are refused the outer contexts for as long as they live, and no other goroutine is.
  To end the refusal with the body would let a race decide. Another body's context is not refused, so a pool's worker that one body started can serve the next.
- **What is left:** Nothing ties a body to a goroutine that it did not start, such as an older worker of a pool. `pprof.Do` with a context that is not the body's drops the label.
  [Such a goroutine now waits for the body.](../outer-context.md)
  A worker that a body started cannot later use that request's plain context.
- **Cost:** Setting the label takes 0.4 µs and five allocations, and reading it 35 ns, on a shared host. A goroutine with no labels only tests a pointer.
- **Tests:** `TestNoDescendantOfABodyCanUseTheOuterContext`, `TestOtherGoroutinesShareTheOuterContextWhileABodyRuns`, `TestAWorkerThatOneBodyStartedCanServeAnother`, `TestAProgramsOwnLabelsDoNotHideABody`.
