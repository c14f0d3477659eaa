# A check of the changes to CI

A model that wrote none of them read "Give each check its time and its cores" and "Give a bubble one thread under the race detector", and compared `.ci/run` with that of 368e4e32. It ran nothing.

**Verdict: no mutant, seed, test or assertion was dropped or loosened, and it found no way for a failure to pass unseen.**

- Every earlier check is still there, with the same `-seeds`, `-short` and `--strict`. All nine callers of `mutant.Test` lie in the four packages of the mutants' checks, and every test that holds mutants matches `-run Mutants`. The rollout simulation's are new to CI.
- `-count=1` now covers the simulations too. A check that `timeout` ends gets the verdict FAIL, and one that never writes a verdict fails `finish`. A mutant whose tests time out now fails by name, which is stricter.
- The bubbles' commit changes only the wrapper, the imports and 52 calls of `t.Parallel`. It removes no test.
- `TestBadReleasesAreRolledBack` keeps its assertions. It now forces the second deploy to be queued before the verdict, which it only hoped for before.

**What is weaker, or left over.**

- No run now has the bubbles on several threads *and* under the detector. The detector on one thread still reports unordered accesses, and `threads` has the interleavings without it. A race that needs both would be missed.
- The audit runs three clusters at once where it ran up to 32, so it no longer starves them by accident. That load was never a stated part of the tests.
- `threads` leaves out `internal/manager`, since "the managers' always have one" thread. That is true only of `simulate`. The bubbles of `listing_test.go` and `placer_panic_test.go` call `bubble.Test` directly, and so run on several threads in no check.
- At 224df079, `internal/agent/sweep_test.go:35` still calls `synctest.Test`, so the detector's crash can still come there. Nothing forbids the direct call, and this is the second time that new code has made it. A rule in `houserules` or `forbidigo` would.
- The limits add up to more than CI's 90 minutes if a check hangs in each of three successive waves. That fails visibly, since the logs are printed as they come.
