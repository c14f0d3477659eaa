# Put read a guarded map without its lock

- **Found by:** a model testing tables.
- **How it showed:** Requests added to a tally, whose methods take its mutex, and stored it with `Put`. The process ended with a concurrent map error.
- **Cause:** The check that a value reads back compared it with its copy by `reflect.DeepEqual`, which takes no lock.
- **Fix:** That comparison is gone, and only what the methods give is compared. Sparing just the types with a mutex would have missed a lock that lies outside the value.
- **Cost:** Each such value is marshalled once more, or twice if its methods vary, in place of the comparison.
- **Test:** `TestAValueThatMarshalsItselfIsReadOnlyByItsMethods` failed before the fix.
