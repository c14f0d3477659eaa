# A worker that a method started was refused its caller's context for good

- **Found by:** a model that had not written the code, by reading. It was never released.
- **Cause:** A local method kept the label of the `Atomically` body that called it, and passed it to a worker that it started lazily. That worker was then refused every later call
  that the same request, job or background work made outside a transaction. A method in another process had no label, so the error depended on the layout.
- **Fix:** No method descends from a body.
- **Test:** `TestAWorkerThatAMethodStartedServesCallsAfterTheBody`.
