# A call renamed a zone that has no changes of the clocks

- **Found by:** a model testing values.
- **How it showed:** A time in `Etc/UTC` printed "UTC" before a call, and "Etc/UTC" after it.
- **Cause:** Such a zone travelled as a fixed one, whose abbreviation is its name.
- **Fix:** A zone travels as fixed only if its abbreviation is its name, and otherwise by name.
- **Cost:** None.
- **Test:** Two more rows of `TestTimesKeepTheirInstantAndZone` failed before the fix.
