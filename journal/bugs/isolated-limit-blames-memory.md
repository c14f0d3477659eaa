# Too many isolated modules were blamed on memory

- **Found by:** a model checking the last release's promises.
- **How it showed:** A deploy with more isolated modules than its machines can run was dropped with a false reason.
- **Cause:** Nothing checked that limit by itself.
- **Fix:** An earlier commit checks it first, and names it.
- **Cost:** None.
- **Test:** `TestImpossibleConstraintsAreExplainedUntilMachinesJoin`.
