# A record with a map in a message failed at random

- **Found by:** a model testing as a programmer.
- **How it showed:** 9 to 20% of writes of one value were rejected.
- **Cause:** One repeated marshalling was taken as proof that the methods are deterministic.
- **Fix:** A write is rejected only if 200 marshallings of the value are alike, and none of as many of its copy is.
- **Cost:** A write that is rightly rejected takes longer.
- **Test:** `TestAValueThatMarshalsInAnyOrderIsAlwaysStored`.
