# A goroutine that used the outer context missed its transaction

- **Found by:** a model, by reading. The manual warned of it, and nothing refused it.
- **How it showed:** A body gave work to a goroutine, whose closure held the context from outside `Atomically`. The write was made at once, and stayed when the body failed.
- **Cause:** The guard went by goroutine, so it knew only the one that ran the body.
- **Fix:** The context that `Atomically` is given is lent to the body, and any goroutine's use of it is refused until the body returns. Goroutines that
  work apart each take their own `state.Outside`. Local calls from one site used to share a context, which remote calls never do. So a local call that may overlap another now gets its own.
- **Not chosen:** Profiler labels, which a goroutine inherits, would spare independent goroutines the `Outside`. They miss a pool's worker that is older than the body, and `pprof.Do` replaces them.
- **What is left:** `Atomically(state.Outside(ctx), ...)` borrows only the new context. Another goroutine may go on using `ctx`, which is what `Outside` asks for.
- **Cost:** One allocation of 32 bytes for a local call that a handler makes from another goroutine with its plain context.
- **Tests:** `TestNoGoroutineCanUseTheContextThatABodyHasBorrowed`, `TestCallsSideBySideEachHaveAContextToLend`.
