# An import dropped bytes that a later build had written

- **Found by:** a tester, which is a model.
- **How it showed:** After a rollback, an imported address lacked the zip code that its line had.
- **Cause:** The line was read into a Go value and marshalled afresh.
- **Fix:** A line goes straight to stored bytes. If a conversion or the stored record displaces some that the build does not write back, the line is bad.
- **Test:** `TestAnImportKeepsTheBytesOfALaterBuildOrRefusesThem`.
