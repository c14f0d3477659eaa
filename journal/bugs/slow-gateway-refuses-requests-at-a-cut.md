# A gateway that was behind at a cut refused requests

- **Found by:** a model checking the exceptions in the guarantees.
- **How it showed:** The cut waits only a while for the slowest tenth of the machines, and the docs said that their gateways then refuse requests.
- **What we guessed wrongly:** A machine that is slow to fetch the binary or to open its modules already forwards to the others. With one of three
  machines taking 40 s to open, none of 15,000 requests failed before this fix.
- **Cause:** What was left is a node whose orders lag. It waited only 3 s for the release, and 3 s for peers.
- **Fix:** It holds requests for the release as long as for a cut. Peers that are from before the cut and lack a module say so, and a request then
  waits for better ones until its deadline. The cut is unchanged, so one bad machine still blocks nothing.
- **Tests:** `TestAGatewayThatIsBehindAtACutHoldsItsRequests`, `TestPeersAreEarlyWhileAStartingVersionLacksAModule` and
  `TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay`.
