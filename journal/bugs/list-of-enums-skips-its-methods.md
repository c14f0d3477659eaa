# A list of enums was stored by its numbers

- **Found by:** a model testing as a programmer.
- **How it showed:** After a build inserted a constant, `[open paid refunded]` read back as `[open held paid]`.
- **Cause:** Any list of one-byte elements was written as bytes, though the element had methods that store its name.
- **Fix:** Such a list is written by its elements' methods. Both forms are read.
- **Cost:** Lists that earlier builds wrote keep their numbers until they are written again.
- **Test:** `TestAListIsStoredByItsElementsMethods`.
