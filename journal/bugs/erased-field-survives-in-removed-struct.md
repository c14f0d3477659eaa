# An erased field survived in a struct that the build did not declare

- **Found by:** a model testing tasks, indexes and schemas.
- **How it showed:** `Guest.Passport` was erased, and a rollback to a build with no `Guest` came before the sweep. All 100 records kept the value, and a later build read it in 20.
- **Cause:** Erased fields were dropped while decoding into the build's own types. A field that the build only carried stayed as bytes, yet the record was marked as erased.
- **Fix:** Bytes do not tell a struct from a map, so such a build is told how the stored fields nest, and erases by that. It also reaches recursive types, in which a carried field can hold a field of the outermost struct. A build with the library of v0.7.0 cannot do this, and is refused until the sweep has ended.
- **Not taken:** Refusing every such build would block a rollback, and would not help once an older backup had been restored under it.
- **What was left:** A build of v0.7.0 that lacked the struct still carried the value after a restore. v0.9.0 refuses such builds.
- **Test:** `TestAnErasureReachesIntoFieldsThatABuildOnlyCarries`.
