# unforgotten-rehearsal-shares-target

**Found by** a model that read the code. It was not run on a cluster.

**Symptom.** A rehearsal leaves out `--forget-shards`, in a separate network that has the real store's addresses and can write the real target. It ships there, and the instants at which both ship restore the rehearsal's records.
It prunes nothing, unless it is also given `backup start` with that target.

**Cause.** Its store has the real one's number. Its commands are just those of a real recovery of everything.

**What failed.** Restored managers first shipped nothing until a new `backup start`. That kept such a rehearsal out, but left a real recovery with no backup, and a second loss took 200 of 200 records.

**Test.** `TestACopyOfTheClusterThatKeepsItsStoresNumberHidesNoInstant` is an expected failure.
