# A negative number arrived as zero

- **Found by:** a model testing as a programmer.
- **How it showed:** `apd.BigInt` keeps its sign as a pointer to a sentinel, and a call's copy pointed elsewhere.
- **Cause:** A type's structure was always preferred to its methods for marshalling.
- **Fix:** A value whose type has such methods and an unexported pointer travels by them if they give it back equal, or if a copy of its structure
  would marshal differently.
- **Not taken:** Always using the methods would corrupt a secret whose text is redacted.
- **Cost:** Each such value, as of most decimal packages, is marshalled and read back once more for each call.
- **Test:** `TestATypeThatHidesAPointerKeepsItsMeaning`.
