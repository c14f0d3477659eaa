# Behind HAProxy, an Atomic route committed after its client had hung up

- **Found by:** a model testing clients and connectors.
- **How it showed:** curl gave up on a `POST` without a key, and 20 of 20 bookings committed 1.7 s later.
- **Cause:** HAProxy takes a client's close for a half-close, and keeps the gateway's connection open.
- **Fix:** The file has `option abortonclose`.
- **Cost:** A client that half-closes has its request cancelled, as it has at the gateway itself.
- **Test:** `TestProxiesPassOnThatAClientHasHungUp`. It was seen to fail without the fix, and passed 20 times under load.
