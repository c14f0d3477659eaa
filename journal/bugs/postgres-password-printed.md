# postgres-password-printed

**Found by** a model checking v0.5.0 from outside. A connection string with a mistake in it was printed with its password.

**Cause.** The driver's error quotes the string.

**Fix.** The error names the forms that are allowed, and quotes nothing.

**Cost.** None that was measured.

**Test.** The case passes; the test is in `internal/store/engine/postgres/connection_test.go`.
