# A running version compressed a record that its successor could not read

- **Found by:** a model trying to break the fixes.
- **How it showed:** A build of v0.5.0 was deployed over one of this release. The older version's last request stored a compressed record, which the serving one
  could not read.
- **Cause:** Whether to compress was decided from the builds that were kept when the version started.
- **Fix:** It is decided from those that are kept now.
- **Cost:** None.
- **Test:** `TestARunningVersionStopsPackingWhenABuildThatCannotUnpackComes` failed before the fix.
