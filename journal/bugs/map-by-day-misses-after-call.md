# A map by day missed after a call

- **Found by:** a model testing as a programmer.
- **How it showed:** Five nights across a change of the clocks were billed as three.
- **Cause:** Zones were remembered by name and offset, so one zone arrived as two pointers.
- **Fix:** A zone from the database is remembered by its name alone.
- **A second step:** The zone was still not the pointer that the receiver had loaded, so a caller's own dates missed a returned map, and a total of 50000 read 0. The same
  holds for any key with a pointer. A key must now equal its copy. A type whose keys hold a time, a pointer or an error is refused at start-up, as in a table, and a key that
  travels by its methods is compared with its copy in each call.
- **Not taken:** No copy can be right, since the receiver's pointer is unknown and two calls of `time.LoadLocation` differ. Failing only the calls whose times are not in UTC would
  keep more programs starting, but they would first fail in production, for one customer's zone.
- **Cost:** A map by times in UTC worked, and must now be keyed otherwise.
- **Test:** `TestTimesInOneZoneShareItAcrossAChangeOfTheClocks`, `TestAKeyThatCannotEqualItsCopyIsRefused` and `TestAKeyThatTravelsByItsMethodsIsFoundOrFailsTheCall`.
