# A retry is told unknown after its key was done

- **Found by:** a model's [record of clients](../check-promises.md), once in 1,995 retries of a run that cut zones off. A key was told `done`. A retry came 100 ms later, to a gateway
  that had been cut off 50 ms before, and was told `unknown`. The promise is that it gets the same outcome or is refused. Nothing ran twice, and the next retry got `done`.
  A later tester, which is a model, made it repeat in the case `retry-at-cut-off-gateway-is-unknown-after-done`.
- **Cause:** A gateway [sends a keyed request beside its claim](../overlapped-claims.md), unless it has `Retry-Attempt`. If it then heard from neither the process nor the store, it went on as if the claim had won.
  A first attempt may have run, so it must not say `refused`, and it cannot tell a retry from one.
- **Fix:** A gateway gives an outcome only for a key whose holder it knows. If the process tells nothing, `Ledger.Trace` asks the store whose the key is, for up to 10 s, which is as long as storing `unknown` took before.
  If the store stays silent, the gateway answers 502 with no outcome, or resets the HTTP/2 stream. The Go client and both shipped proxies already take that for "may have run", and never for a refusal.
- **Options:** To claim first costs every keyed request a round trip, of six for an atomic booking. To overlap only a request that says that it is a first attempt costs that for every client but ours.
  A 504 with no outcome would read as `unknown` to anyone who goes by the status. A closed connection was tried first, and [clients resent it unseen](withheld-outcome-is-resent-and-refused.md). A 502 tells the client as little as `unknown` did, but it takes back nothing.
- **Cost:** None without a fault. A first attempt that loses its process, and the store for 10 s, gets a 502 in place of a 504.
- **The other ways to an outcome** were read for the same mistake. A claim that is not overlapped fails as a refusal, and a reply or a stream from the process proves that the claim won. Three things changed:
  - A retry that lost its process, while another attempt had the key, was told `unknown`. It is now told `running`, or is refused.
  - The replay of an answer with trailers, through a proxy that drops them, was `unknown` although the key had been told `done` by another way. It is now refused.
  - The `unknown` of a gateway that found its own answer just as its lease ended had no `Placewell-Version`, so the Go client did not ask another gateway.
- **Tests:** `TestAGatewayThatCannotTraceAKeyGivesNoOutcome` and the others in `untraced_test.go`, and `TestAKeyThatWasDoneIsNotUnknownBehindAProxyThatDropsTrailers`.
  The first replaces an expected failure that asked for `refused`, which would be false of a first attempt.
