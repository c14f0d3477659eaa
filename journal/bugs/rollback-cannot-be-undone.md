# A rollback could not be undone

- **Found by:** a model, in an earlier round.
- **How it showed:** It brought back a rotated secret, and the version that it left was forgotten.
- **Fix:** Its case passes on the rebuilt code, in which a rollback keeps the serving settings and loses no build.
- **Test:** `TestARollbackKeepsARotatedKeyAndCanBeUndone` in `e2e`.
