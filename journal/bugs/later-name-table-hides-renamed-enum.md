# A table of names that was initialised late hid a renamed enum

- **Found by:** a model testing [an earlier fix](renamed-enum-empties-index.md). After a deploy that renamed a constant, `List` gave 0 of 20 records.
- **Cause:** The samples were marshalled in `NewIndex`, before the map that the methods read was initialised. Every sample failed, in both builds.
- **Fix:** An index gets its name when the program starts. If no number has a name of its own even then, each deploy fills the index again, as for a string.
- **Cost:** Such an index is filled once more.
- **Test:** `TestAnIndexIsFilledAgainThoughItsEnumGetsItsNamesLate` was seen to fail, and passed 20 runs with the race detector.
