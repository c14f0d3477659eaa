# A map by day missed after a call

- **Found by:** a model testing as a programmer.
- **How it showed:** Five nights across a change of the clocks were billed as three.
- **Cause:** Zones were remembered by name and offset, so one zone arrived as two pointers.
- **Fix:** A zone from the database is remembered by its name alone.
- **What is left:** The zone is still not the pointer that the receiver loaded itself, just as two calls of `time.LoadLocation` differ. The manual
  says so.
- **Cost:** None.
- **Test:** `TestTimesInOneZoneShareItAcrossAChangeOfTheClocks`.
