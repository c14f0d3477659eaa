# A later call's failure refused an earlier call's goroutine

- **Found by:** a model testing [the rules for workers](worker-write-outlives-abort.md). About 25 of 40 receipts were refused, if the modules shared a process.
- **Cause:** Local calls from one site shared a frame, which now holds a failure.
- **Fix:** Each call into a module that has taken part in a transaction has its own frame.
- **Cost:** One allocation for each such call. The call that runs a module's first transaction in a process may still share its frame with earlier ones of its request.
- **Test:** `TestAMethodsFailureRefusesNoGoroutineOfItsEarlierCall` was seen to fail, and passed 20 runs with the race detector on a loaded host.
- **Open:** That first call. The earlier calls have the very same context, and nothing shows that one has kept it. A frame for every call would mend it, but no repeated local call would then be free of allocations, which two tests require.
  `TestAModulesFirstFailureRefusesNoGoroutineOfAnEarlierCall` is an expected failure, and showed it in 20 of 20 such runs.
