# A node that no peer could call was up

- **Found by:** a model that ran members in network namespaces.
- **How it showed:** Drains onto it succeeded, and then 58% of requests failed.
- **Cause:** Only its own connection to the manager was ever tested.
- **Fix:** [Other nodes call it back](../real-networks.md#a-machine-that-nobody-can-call).
- **Cost:** Up to six handshakes for each node every 5 s.
- **Test:** `TestARoundBlamesTheNodeOnlyOnEvidence` and `TestAnUnreachableMachineIsNamedAndGetsNoWork`.
