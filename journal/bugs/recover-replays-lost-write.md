# A retry was told `done` for a write that a recovery had lost

**Superseded** by [generations](../generations.md), which replaced this fix.

- **Found by:** a model checking the last release's promises.
- **How it showed:** After one shard was recovered, another replayed the stored answer of a request whose write was gone.
- **Cause:** Shards did not tell each other of a loss.
- **Fix:** An earlier commit has them do so, and such answers become `unknown`.
- **Cost:** Retries of earlier requests are told `unknown`.
- **Test:** Those in internal/store/loss_test.go.
