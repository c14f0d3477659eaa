# A call that its deadline ended was no timeout

Found by a model testing clients and connectors. `os.IsTimeout` and `err.(net.Error)` were false, since the runtime's own errors were plain wrappers.
A refusal or unknown outcome that wraps `context.DeadlineExceeded` now has both methods. There is no cost.

Test: `TestACallThatItsDeadlineEndsIsATimeout`.
