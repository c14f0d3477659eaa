# The PostgreSQL crash tests failed on a starved machine

- **Found by:** a model running the store's tests at a load average of 400. Both tests fail again when they share one core with six busy loops and each other's copies.
- **Causes:** They required that no operation use up its 10 s, though PostgreSQL's own recovery, and the base backup of a new standby, count against those. A standby's
  rest before it reconnects took up to 5 s of them even on an idle machine. And the first roll call had to open its connections within its 2 s. When it could not, the shard
  noted a loss, as documented, which renumbered the records that the test compares.
- **Fix:** A new shard's servers now call the roll once, so they are connected before a restart. In the tests an operation may run out of
  time only if PostgreSQL itself was out for over 8 s. Its outcome is still checked against the history.
- **Not fixed:** With about a twentieth of a core, operations can use up their time with no fault, and no test with real deadlines passes. The tests passed with a fifth.
- **Test:** `TestPostgresCrashAndPromotion` and `TestPostgresCrashBehindPgBouncer`.
