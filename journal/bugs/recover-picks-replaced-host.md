# `recover` went on from a replaced host

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** A replaced member ran again with its old disk. After the loss of two others, both groups went on from it, although its successor
  had everything.
- **Cause:** The members were taken from the operator's file, and empty replicas list nobody.
- **Fix:** `recover` also asks every replica that a member was started with or has heard from, and goes by the list of the best disk. It refuses, by
  name, while a replica that this list lacks runs with a state.
- **Cost:** The operator must stop that replica first.
- **Test:** `TestRecoverNeverGoesOnFromAReplacedMember`.
- **Notes:** This first fix [lost data when the successor was down](recover-passes-over-absent-successor.md).
