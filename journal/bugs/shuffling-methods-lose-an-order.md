# An earlier build lost the order that a later one kept in a map's bytes

- **Found by:** a model testing the check on hidden bytes.
- **How it showed:** A type's methods wrote a set in any order, and the next build stored a list in the same bytes. The earlier build changed the value, and shuffled the list.
- **Cause:** A write accepted any permutation of the stored bytes from methods that vary.
- **Wrong guess:** That this could not be ended, because the write sees the same bytes either way. The deploy sees the two Go types.
- **Fix:** [A deploy that changes the fields of such a type needs consent](../hidden-bytes.md#an-order-that-only-one-build-keeps), and a type with no map may not permute its bytes.
- **What a tester found:** A field that was removed, and revived with the other type, passed the first form of that check.
- **A remainder:** The first deploy after a build of v0.8.0 went unchecked, since that build does not describe its types. It now needs the same consent. Real processes showed the refusal over a build of v0.8.0, and no second one after a rollback.
- **Tests:** `TestAnOrderThatOnlyALaterBuildKeeps`, `TestADeployIsComparedWithABuildOfThePreviousRelease`, `TestADeployThatCouldGiveAMapsBytesAnOrderNeedsConsent` and `TestAnEditionSaysWhetherItsBytesMayComeInAnyOrder`.
