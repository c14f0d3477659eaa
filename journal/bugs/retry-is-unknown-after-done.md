# A retry is told unknown after its key was done

**This is open.**

- **Found by:** a model's [record of clients](../check-promises.md), once in 1,995 retries of a run that cut zones off. A key was told `done`. A retry came 100 ms later, to a gateway
  that had been cut off 50 ms before, and was told `unknown`. The promise is that it gets the same outcome or is refused. Nothing ran twice, and the next retry got `done`.
- **Cause:** A gateway [sends a keyed request beside its claim](../overlapped-claims.md). If it then hears from neither the process nor the store, it cannot know whether the claim has won.
  A first attempt may have run, so it must not say `refused`, and it cannot tell a retry from one. The last look at the store covers only the loss of the process.
- **Who meets it:** a retry with no `Retry-Attempt` header, since a marked one is never sent early. The Go client marks its own retries, but not a request that its caller repeats with the same key.
- **Options:** To claim first would mend it, and would cost a keyed request about one round trip. That needs a measurement, and was not tried.
  To break the connection in place of the 504 would keep the promise's words, and would tell the client no more.
- **Test:** `TestARepeatAtAGatewayThatIsCutOffIsRefused`, an expected failure. It also shows that a marked retry is refused.
