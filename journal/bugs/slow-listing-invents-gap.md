# slow-listing-invents-gap

**Found by** a model testing backups.

**Symptom.** On a slow mount, a whole backup was said to have a gap, and a restore asked for `--accept-data-loss`.

**Cause.** A directory is listed in no order, so a listing can miss one new segment and see the next.

**Fix.** A chain that shows a gap is listed again, and takes what comes before the end that it had. All of that existed before the second listing began.

**Cost.** A chain with a true gap is listed twice.

**Test.** `TestASegmentThatOneListingMissesIsNoGap`.
