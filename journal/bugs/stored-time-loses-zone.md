# A stored time lost the name of its zone

- **Found by:** a model reading the manual, which admitted it.
- **How it showed:** A time in Europe/Paris read back with a fixed offset, so adding six months to it was an hour out.
- **Cause:** It was stored in RFC 3339, which has only the offset.
- **Fix:** The name is stored in CBOR tags before the text. A time in a struct that only embeds it goes through `MarshalBinary`, and gets the same tags. That write was refused at first, which broke programs that had worked.
- **Notes:** The suffix of RFC 9557 is the standard way, but builds of v0.6.0 fail on it, and they share records with this release during an upgrade. They skip
  tags. To refuse every named zone would have broken working programs, and to drop the name until their window closes would have kept the bug for an hour.
- **Test:** `TestATimeKeepsItsZone` and `TestAnEarlierBuildReadsATimeWhoseZoneHasAName`.
