# A client kept to store servers that had left its map

- **Found by:** a model's independent check of the promises.
- **How it showed:** A machine went on searching among store servers that its map no longer had.
- **Cause:** A new map ended neither a link's search nor its path.
- **Fix:** An earlier commit ends both when the servers change, and retires the links of a store that was given up.
- **Cost:** None.
- **Test:** `TestAClientUsesOnlyTheServersOfItsNewestMap`. The probe passes.
