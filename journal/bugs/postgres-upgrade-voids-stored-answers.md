# postgres-upgrade-voids-stored-answers

**Found by** a model testing the upgrade from v0.5.0. With no fault, each PostgreSQL shard took itself to have lost writes, and stored answers became `unknown`.

**Cause.** The shard stores the name of its database's clock, and a new server takes another name for a restart. Unreleased code had changed how that name is made.

**Fix.** The engine also gives the name that v0.5.0 would have stored, and either one vouches for the rows. I first went back to the old name alone, but it includes the table's file, and an existing test showed that a `VACUUM FULL` then ends stored answers.

**Cost.** None.

**Test.** `TestTheClockKnowsTheNameThatEarlierReleasesStored` and `TestAClockUnderItsFormerNameIsNoRestart`.
