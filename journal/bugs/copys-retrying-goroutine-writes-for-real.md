# Fixed: a copy's goroutine that had been refused could still write

- **Found by:** a tester, which is a model. A goroutine that retried with a kept context made real records, and copies went on after the refusal.
- **Cause:** The mark on its goroutines ran out, which [was fixed before](a-copys-goroutine-wrote-for-real.md). A refused goroutine could still use the context of a running request, since it might be a pool's worker.
- **Fix:** After one refusal, no goroutine of that copy gets through. A process that has refused one which a copy left behind runs no more copies. See [the design](../true-trials.md).
- **Tests:** `TestAGoroutineThatHasBeenRefusedStaysRefusedAndEndsTheCopies`. The case now gives no verdict, since the context of `open` writes nothing even for real requests. It passes with the context of an ended request in its place.
