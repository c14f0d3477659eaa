# Fixed: spells of failures rolled good builds back

- **Found by:** a model that [checked the judge's statistics](../check-the-judge.md), with a dependency that failed both versions now and then.
- **Cause:** Five bad slots of half a second were proof, however often the old version had had several in a row.
- **Fix:** A slot counts for less, the likelier the old version's spells were to go on. One that is twice as bad as any of them counts in full.
- **Test:** `TestADependencyThatTroublesBothVersionsRollsNothingBack`.
