# A deploy refused the calls of Close, with an error that hid why

- **Found by:** a model trying to break [the fix for the context of `open`](context-of-open-ends-before-close.md).
- **How it showed:** A module kept 50 events in memory, and its `Close` handed them to another by a call. In a deploy, that got "no reachable replica", and none was stored.
- **Cause:** A version's modules close together. That was so in v0.7.0 too, but the manual did not say it, and our new sentence on the context of `open` suggested the opposite.
- **Why the call cannot be served:** A callee's `Close` must come after its last call, and a call may not go to another version. Take two programs with the modules A and B, which have made
  the same calls so far. In one, A's `Close` calls B. In the other, B's calls A. The runtime must begin to close one first, and is then wrong for one of the programs.
- **Options that lost:** Opening the callee again would break `MaxReplicas`, labels and the machine's memory. Closing last the modules that have no `Close` would work only until the callee gained one.
- **Fix:** The refusal names its cause and the cure, which is a task. The manual says so too. `go run .` and `placewelltest` close their modules together as well, so the error shows before any deploy.
- **Cost:** The tester's script still fails, since it wants the call served.
- **Test:** `TestACloseWhoseCalleeHasClosedIsToldWhatToDo`, and `TestACloseCanCallAModuleThatClosesWithIt` as an expected failure.
