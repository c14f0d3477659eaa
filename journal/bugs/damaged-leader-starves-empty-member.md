# A leader with a damaged table kept an empty member empty for good

- **How it showed:** Found by a model on real processes. A follower was emptied, and its copy met a damaged table at the leader. The copy was refused again and again,
  although the third member was sound. Healing did nothing, and its notice pointed to `recover`.
- **Cause:** A leader handed over only if the followers could elect a successor without it. A copy reads every table, so damage tends to show just when a member is missing.
- **Fix:** A leader whose disk has failed a read or a probe counts its own vote. One whose disk has stalled still does not.
- **Tests:** `TestADamagedTableIsNotCopied` now requires that the member catch up.
