# A string that respelled one value could not be grouped

- **Found by:** a model testing [the rule for marshalling methods](renamed-enum-empties-index.md). Every write of that value failed.
- **Cause:** One sample had the type taken for one that marshals as its own bytes, and each value was held to that.
- **Fix:** In a grouping field, such a value is grouped by what it writes. A sorting field still rejects it.
- **Cost:** None.
- **Test:** `TestAStringThatRespellsOneValueCanGroup` was seen to fail, and passed 20 runs with the race detector on a loaded host.
