# A stopping process refused calls to a module that was moving

- **Found by:** a model trying to break the fixes.
- **How it showed:** In a plain `drain`, 20 of 271 requests failed, because their own process was stopping while their callee moved.
- **Cause:** A stopping process awaited nothing, although a module depends on its exit only if the whole node is restarting.
- **Fix:** A node that is exiting takes the awaited modules out of its processes' orders. The rule in the process is gone.
- **Cost:** A request that is in flight in an exiting node still fails if it calls a module that has no replica.
- **Test:** `TestTheProcessesOfAClosingNodeAwaitNoModule` replaces `TestAProcessThatIsStoppingAwaitsNothing`. The tester's script failed before the fix.
