# A cursor from a full store opened in only one process

- **Found by:** a tester, which is a model.
- **How it showed:** 10 of 15 requests for a second page got `ErrBadCursor`, even once the disk had room.
- **Cause:** A full shard refused the first write of the cursors' secret, and the process fell back on a key of its own.
- **Fix:** That key is deleted. A full shard takes the secret, which is 32 bytes once. If even that fails, as in a PostgreSQL with no room at all, the page is refused.
- **Test:** `TestAFullDiskRefusesOnlyNewData`, and `TestNoCursorIsGivenThatAnotherProcessCouldNotOpen`, which replaces a test that required the fallback.
