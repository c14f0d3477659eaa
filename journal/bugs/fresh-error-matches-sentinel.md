# A fresh error matched a sentinel with its text

**Closed** by [declared errors](../declared-errors.md), which deleted the mechanism described below. The test is now `TestAFreshErrorDoesNotMatchASentinelWithItsText`.

- **Found by:** a model, while fixing [two sentinels with one text](sentinels-with-one-text-match.md).
- **How it showed:** After a call, `errors.Is` took a new `fmt.Errorf` for a package's sentinel that had the same text.
- **Cause:** Two errors were told apart by their variables only if both had some. Each process listed its variables at its own first error, so an
  absent one proved nothing.
- **Fix:** Every process lists them before any module opens. If either error is in a variable, they match only if they share one. A copy that
  `errors.As` gave out remembers its original's variables, or a module that returned it again would lose the match.
- **What is left:** A sentinel that no package-level variable holds, such as one in a map, is still known only by its type, text and simple fields.
  Another process has nothing else to know it by, and the manual of v0.5.0 promises that it matches.
- **Cost:** The pass over the binary's variables moves to start-up.
- **Test:** `TestAFreshErrorDoesNotMatchASentinelWithItsText` and `TestACopyOfASentinelMatchesItAfterAnotherCall`.
  `TestAFreshErrorDoesNotMatchASentinelThatNoVariableHolds` is an expected failure.
- **Not taken:** Comparing addresses would be exact within one process, but a call would then answer by where its module is placed. Naming a sentinel
  by its path from a variable needs the types of the binary's variables, which Go does not keep. Never matching breaks each sentinel in a map.
- **Why no fix is possible:** Let each replica of a module build a table of errors when it opens. A method returns its table's entry, and the caller tests it
  against its own. The manual of v0.5.0 promises a match, by type, text and simple fields. Now let the method build the same error afresh. The two errors are
  the same in every byte that they lead to, and the caller's is the same object. They differ only in what else points to them, and a fresh error that was
  logged or cached is pointed to as well. So a rule that refuses the second breaks the first.
- **Considered:** A conservative walk of the heap from the variables at start-up could tell the entries of package-level maps from later errors. It needs the
  collector's private tables and a weak pointer for each object. It would also unmatch a table that is filled on first use, early in one process and late in another.
