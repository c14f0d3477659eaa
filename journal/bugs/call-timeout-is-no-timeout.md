# A call that its deadline ended was no timeout

Found by a model testing clients and connectors. `os.IsTimeout` and `err.(net.Error)` were false, since the runtime's own errors were plain wrappers.
A refusal or unknown outcome that wraps `context.DeadlineExceeded` now has both methods. There is no cost.
The first fix missed a remote call whose caller's timer fired first, since the router wraps that error again. Only the finder's script, with real processes, showed it.

Tests: `TestACallThatItsDeadlineEndsIsATimeout` and `TestARemoteCallThatItsCallersTimerEndsIsATimeout`. The second was seen to fail without its fix, and passed 20 times under load.
A first try through `placewelltest` could not fail, since its router wraps nothing.
