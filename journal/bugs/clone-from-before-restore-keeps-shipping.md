# Open: a clone from before a restore takes the real store's place in the backup

- **Found by:** a model trying to break [the rule for clones](cloned-rehearsal-hides-real-writes.md).
- **How it shows:** Every disk is copied, and the real store is later restored in place. A rehearsal starts from the copies, in a separate network that reaches the target. Neither `status` shows a problem.
  A later restore had 0 of 200 real records, and all 200 of the rehearsal's.
- **Cause:** By reading, `rivalsOf` passes over a later chain of an earlier generation, while `Catalog.At` takes the source with the newest base.
- **Fix:** None has been tried. It must tell that chain from one that an operator has left behind.
- **Test:** `TestASnapshotFromBeforeARestoreLosesTheTarget` is an expected failure. With one generation for both, the bug does not show.
