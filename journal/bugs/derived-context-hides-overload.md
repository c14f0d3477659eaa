# A call with a derived context hid its queue from the gateway

- **Found by:** a model following a lead about hot keys, and shown on real processes.
- **How it showed:** A handler called a module on another machine with a context from `context.WithCancel`, at 1.8 times that module's capacity. The route was
  never limited, and 97% of its requests timed out as `unknown`. With the handler's own context, the gateway refused the excess and served the rest in 150 ms.
- **Cause:** A call notes its time in queues in a value of the request's context. A handler's context hides its parent's values, so no context derived from it
  led there. That covers `WithTimeout` and `errgroup` too. The gateway's tests gave handlers a context without that rule.
- **Fix:** A remote call takes that one value from the context in which its request entered the process. The same run then served as the plain one did.
- **Cost:** Two lookups for each remote call, and an allocation if its context is derived.
- **Test:** `TestACallsQueueCountsWhateverItsContext` failed before the fix.
