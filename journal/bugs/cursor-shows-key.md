# A cursor showed a key and the ordering fields

- **Found by:** a model reading the manual, which called a cursor safe in a URL. A test then read both from one.
- **Cause:** A cursor was its position in base64.
- **Fix:** It is padded and sealed with AES-GCM, and bound to its table, or to its index and group. The secret is a row of the store, which the first cursor creates.
- **Options:** A secret from the managers' key would survive a restore of the store to an early time. It would not go with the data to a new cluster, where jobs' stored cursors matter more.
- **Second fix:** `CursorAt` had no context, so it could not seal, and plain positions still opened. A client could try them to narrow down the keys and ordering fields of the records that it was shown.
  `CursorAt` now takes a context and a group, and seals. A plain cursor that an earlier release stored has the bytes of a forged one, so only the program can tell them apart.
  It opens under `state.TrustCursors`, and in a run of a job, where the manual promised that a stored cursor goes on. `TestACursorThatAClientMadeUpIsRefused` fails without it.
- **Option that lost:** To open a plain cursor only if it names an entry that exists. A stored one whose record has been deleted would not open, and a client could still test its guesses.
- **What is left:** A job that lists from a client's cursor, and shows that client the result, still takes a forged one.
- **Cost:** One read in each process. A cursor has at least 124 characters. A full store takes no secret, so until one exists there, a cursor opens only in the process that made it.
- **Test:** `TestACursorShowsNothingAndOpensOnlyItsOwnListing` fails without it. `TestAFullStoreCanBeScannedBeforeItHasASecret` covers the full store.
