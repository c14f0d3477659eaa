# An error's copy added an element to a list

- **Found by:** a model trying to break [an earlier fix](error-field-is-marshalled-outside-errors-mutex.md).
- **How it showed:** With no fault, a type with a mutex and a `container/list` arrived with an empty element, and 5 EUR arrived as 5 USD.
- **Cause:** A self-marshalling type was cloned under a mutex, and its methods ran on the clone, where pointers have other addresses.
- **Fix:** A type that travels only by its methods is never cloned for them. They read the original, as in a result. If the type shows no lock they run under the
  error's mutex, which is released after a second in case they are waiting for it.
- **Cost:** The call waits for the value's lock, as in v0.5.0, so a local caller must not hold it. Methods that do not take their type's mutex are no longer
  covered by the copy's taking it. The manual requires them to.
- **Not fixed:** By reading, a type whose fields can travel too, and which compares an unexported pointer that leads to a map, is still marshalled from a
  clone. v0.5.0 sent its fields, and lost that pointer's identity as well.
- **Test:** `TestMethodsNeverRunOnACopyOfTheStructure` failed before the fix. `TestAMethodMayTakeTheErrorsMutexUnseen` guards the release.
- **Changed tests,** which another model [has reviewed](../changed-tests.md): `TestAHeldMutexIsNotCopied` required a read past a held mutex, which is
  [a bug](error-copy-gives-up-on-values-mutex.md), and was replaced. `TestAHeldMutexCostsOnePatience` now holds the error's own mutex. Three other tests of
  cycle_test.go now check the clone that comparisons use, the only one that still takes a value's mutex. One shape left `shapesOf`: a type with a mutex whose map
  is written without it, which its methods now read.
