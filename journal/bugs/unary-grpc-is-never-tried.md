# Fixed: a busy gRPC route was reported as having no samples

- **Found by:** a tester, which is a model. `deploy` said that no request was sampled, of a route with 40 a second.
- **Cause:** The gateway passed over streamed bodies, and counted nothing.
- **Fix:** Each request that is drawn and passed over is counted with its cause, which the report gives. Such calls are still not tried, since that would be a feature. See [the design](../true-trials.md).
- **Tests:** `TestARequestThatCannotBeCopiedIsCountedWithItsReason`, `TestOnlyWhatWasComparedWholeIsReportedAsTried`.
