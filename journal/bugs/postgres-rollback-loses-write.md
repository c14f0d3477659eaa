# postgres-rollback-loses-write

**Found by** a model checking v0.5.0 from outside. After rows were put back from a copy, a cached record overwrote a later write.

**Cause.** Revisions were counted on from the restored rows, so they were given out again.

**Fix.** Revisions follow the database's clock, and skip at random under a new one; see [lost writes](../lost-writes.md).

**Cost.** None that was measured.

**Test.** The case passes; the tests are in `internal/store/loss_test.go` and `internal/store/postgres_test.go`.
