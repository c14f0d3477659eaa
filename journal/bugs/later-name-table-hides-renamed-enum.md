# Samples of an enum were taken before its names were initialised

- **Found by:** a model testing [an earlier fix](renamed-enum-empties-index.md). After a deploy that renamed a constant, `List` gave 0 of 20 records.
  Worse, a method that built its table of names on first use kept an empty one, and 20 of 20 records were stored with no status.
- **Cause:** `NewIndex` marshalled samples, before the map that the methods read was initialised.
- **Fix:** An index is defined when the program starts. The samples of an enum's numbers are gone, since they missed large numbers and gave the methods values that no program has.
  Each deploy fills such an index again, unless the program says `state.StableMethods`.
- **Cost:** Until it says so, the index refuses reads after every deploy.
- **Test:** `TestDeclaringAnIndexCallsNoMethod` and `TestAnIndexIsFilledAgainOnceAnEnumIsRespelled` were seen to fail, and passed 20 runs with the race detector.
