# A deploy cut off calls that outlasted their requests

- **Found by:** a model testing calls.
- **How it showed:** 40 of 537 answered orders had no invoice, since the calls made with `context.WithoutCancel` were refused their writes or lost
  their callee.
- **Cause:** The drain waited only for the gateways' requests.
- **Fix:** Each process counts its tasks, and the calls and writes that may outlast a handler. Once the gateways have drained, the leader asks every
  process to say when that count is zero, and waits up to 30 s. A stopping process also waits for its own remote calls.
- **Cost:** A drain takes one more exchange with the fleet. Each remote or concurrent call makes two more atomic additions. A goroutine that is
  between two calls was not seen, until [a later rule](../detached-goroutines.md).
- **Test:** `TestAProcessIsQuietOnlyOnceItsLastWorkHasWritten` and `TestBlueStaysWholeUntilItsProcessesAreQuiet`.
