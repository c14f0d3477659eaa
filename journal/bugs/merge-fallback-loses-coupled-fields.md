# An old write to a weight turned 40000 JPY into 266 USD

**Superseded** by [one form for a record](../one-form.md), which deleted the merge and its tests.

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** `up` ignored `previous`, and the old version changed only a weight, which also had a unit.
- **Cause:** When not all parts could be kept, they were tried one at a time. An amount and its currency can only be kept together.
- **Fix:** Parts that alter the same part of the other form are then tried together. Leaving out one at a time would fail with two edited amounts.
- **Cost:** One more conversion for each such group.
- **Test:** `TestAnAmountAndItsUnitAreKeptTogether`.
