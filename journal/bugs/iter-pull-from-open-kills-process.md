# An iterator made in `open` killed the process

- **Found by:** a model testing as a programmer.
- **How it showed:** Every request that used it crashed the process.
- **Cause:** `open` ran locked to a thread, to lower its priority.
- **Fix:** The lock and the low priority are gone. That also ends helpers that stayed at a low priority.
- **Cost:** A module that moves into a serving process competes with its requests while it opens.
- **Test:** `TestAnIteratorFromOpenMayBeUsedByRequests`.
