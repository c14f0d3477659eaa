# A cursor showed a key and the ordering fields

- **Found by:** a model reading the manual, which called a cursor safe in a URL. A test then read both from one.
- **Cause:** A cursor was its position in base64.
- **Fix:** It is padded and sealed with AES-GCM, and bound to its table, or to its index and group. The secret is a row of the store, which the first cursor creates.
- **Options:** A secret from the managers' key would survive a restore of the store to an early time. It would not go with the data to a new cluster, where jobs' stored cursors matter more.
- **What is left:** `CursorAt` has no context, so it cannot reach the secret. Plain positions therefore still open, as do the cursors that earlier releases stored. They show only what their maker knew,
  but a client can try such positions to narrow down the ordering fields of the records that it is shown. To end that would change the signature of `CursorAt`.
- **Cost:** One read in each process. A cursor has at least 124 characters. A full store takes no secret, so until one exists there, a cursor opens only in the process that made it.
- **Test:** `TestACursorShowsNothingAndOpensOnlyItsOwnListing` fails without it. `TestAFullStoreCanBeScannedBeforeItHasASecret` covers the full store.
