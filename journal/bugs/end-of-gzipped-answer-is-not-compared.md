# Fixed: the end of a long gzipped answer was not compared

- **Found by:** a tester, which is a model. A wrong total after 1 MiB passed, and a new member at the start dropped a good release.
- **Cause:** The first MiB was compared as if it were all.
- **Fix:** Such a body is left out, and its sample is not counted as tried. Its other fields still count against the version. See [the design](../true-trials.md).
- **Tests:** `TestAnAnswerThatIsTooLongToCompareIsNotTakenForTheSame`.
