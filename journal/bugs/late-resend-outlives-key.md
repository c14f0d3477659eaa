# Go's transport sent a request again after its key had expired

- **Found by:** a model trying to break [the bound on late retries](renewed-patience-outlasts-short-keep-keys.md). v0.5.0 has it too.
- **How it showed:** With `--keep-keys 2m`, a reused connection lost its answer and closed after 170 s. One `Post` made two orders.
- **Cause:** Go's transport resends a request that has a key, and only the client's own retries looked at the patience.
- **Fix:** If a keyed attempt gets a further connection after the patience has ended, the client closes it before anything is written. It also looks at
  the time again after each pause between attempts, in case its process was stopped. That second check has no test, and was found by reading.
- **Not taken:** Hiding the key from Go's transport would hide it from a `Base` that signs it, and would not stop the resending of a keyed `GET`. Cancelling
  the attempt races with the write.
- **Cost:** Such a late resend closes the host's idle connections, or a shared HTTP/2 connection.
- **Test:** `TestGosTransportResendsNoKeyAfterThePatience` failed before the fix.
