# A restored file calls a committed request aborted

- **Found by:** a tester, which is a model, with no fault. It took a file from two shards under load, and restored it. About ten bookings that were whole in the store were told `aborted` on a retry, which invites a second booking.
- **Cause:** A staged commit of an earlier generation was committed without its answer, on the belief that the generation had trimmed its claim. A file's claims are loaded into the new generation, and are whole.
  A whole claim that outlasts its transaction is the proof of an abort.
- **Fix:** The deciding step looks at the claim itself, and replaces it unless a generation has trimmed it. See [the list of readers](../staged-commit-readers.md).
- **Tests:** `TestAStagedCommitInARestoredFileKeepsItsAnswer`, and `TestAStagedCommitOfAnEarlierGenerationVouchesForNothing` for the trimmed claim.
