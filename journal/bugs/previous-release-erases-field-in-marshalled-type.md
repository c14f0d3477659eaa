# A build of v0.8.0 erased what its successor had put in a type that marshals itself

- **Found by:** a model reviewing the manual, which stated the loss and left it to the operator. On real processes, a build of v0.9.0 that added a zip code to such a type was deployed over one of v0.8.0,
  with no flag and no warning. After a plain rollback, an `Update` of another field erased the zip code.
- **Cause:** [The check on writes](../hidden-bytes.md) is in the library, so a build of v0.8.0 lacks it. That build gives no edition of its types, so the deploy's warning had nothing to compare.
- **Fix:** The managers keep such a build from a type that may have changed. The first rebuild needs the operator's word that the type is the same. A later change is refused while the old build still writes.
  The table's history notes that change, and the old build then returns only with `--allow-breaking`.
- **Rejected:** Asking for every such type would have stopped each program that stores a decimal or an address. Exempting every dependency would have missed a company's own libraries.
  So a short list of packages is exempt, and a type that is not on it costs one flag.
- **What it assumes:** Methods that store more have other fields, or write a zero of another length. Two builds of v0.8.0 cannot be compared at all, and lose such bytes to each other as they do under that release.
- **Tests:** `TestABuildOfThePreviousReleaseMeetsNoChangedTypeUnasked` and `TestOnlyAWellKnownTypeIsSettled`. On real processes, the first rebuild, the rollback past a change and the deploy past one were each refused.
- **A hole in the first fix,** found by a model reading it: after a forced rollback to v0.8.0, the changed type could be deployed again with no flag, since the history already held that edition. A type that has ever changed is now refused while a build of v0.8.0 writes.
