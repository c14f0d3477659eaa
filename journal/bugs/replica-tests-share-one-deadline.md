# replica-tests-share-one-deadline

**Found by** the full CI on a busy machine. `TestABufferLosesNothingToPowerCutsOrSnapshots` ended with "is not trusted: no answer: dial tcp: i/o timeout".

**Cause.** The test was wrong. The 40 s of `patience` were meant to catch a hang, but bounded the whole test, which takes 5 s of CPU under the race detector and shares its process with 30 others.
With each step timed, it slowed evenly as its share of the CPU fell. Over 1,200 runs of it alone, some paused at random, showed no hang.
The message misled, and that was the product's fault: a dial fails at its context's deadline, just before the context knows of it, so an operator's wait reported that dial and not what it had waited for.

**Fix.** The 40 s start again after each wait that succeeds, unless it is part of another wait. A hang still fails in 40 s, which a wait that never ends confirmed. An operator's wait also looks at the clock.

**A second cause.** `TestRecoverNeverGoesOnFromAReplacedMember` failed once because a running member "does not answer". Under load, 11 of the operator's questions in 800 tests took over
their 2 s, and the refusal that follows is right. These tests stop a member by closing its port, so they now give a running one 40 s to answer.

**A third cause.** Three tests write megabytes at once. Beside the others, under the race detector, those writes stalled and the leader was deposed again and again. They now run alone.
With both forms side by side, six runs each, `TestLargestCommand` took at most 6 s in place of 43 s, and the buffer's test 17 s in place of 37 s.

**What remains.** With three copies of the package on two busy cores, a TLS handshake between members can take longer than the product's 2 s, and the tests failed with only the first fix. That load was not tried again. The same search found probe-copies-fill-a-slow-link.

**Test.** `TestAWaitThatRunsOutSaysWhatItWaitedFor`.
