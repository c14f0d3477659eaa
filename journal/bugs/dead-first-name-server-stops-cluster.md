# A slow name server kept groups from electing a leader

- **Found by:** a model that ran members in network namespaces.
- **How it showed:** With lookups of 5 s, every request failed once a leader had been restarted.
- **Cause:** A dial had 2 s, and cancelled its lookup when it gave up.
- **Fix:** [A lookup outlives its dial, and later dials may use its answer](../real-networks.md#slow-name-servers).
- **Cost:** A dial may go to an old address once, and be refused there.
- **Test:** `TestASlowNameServerDelaysOnlyTheFirstDials`.
