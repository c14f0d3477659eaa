# Saved revocations applied under new credentials

- **Found by:** a model testing recovery, as a lead. It was shown in a test.
- **How it showed:** A member's directory was used again after `init`. Its `revoked.json` revoked the same names in the new cluster, the admin `operator` among them.
  By the code, the leader then takes that list from a manager or store and spreads it.
- **Cause:** Revocations count by name, and the file did not say whose they were.
- **Fix:** It names its cluster, and another's is ignored. A file that names none is still read.
- **Cost:** None.
- **Test:** `TestSavedRevocationsHoldOnlyInTheirOwnCluster`.
