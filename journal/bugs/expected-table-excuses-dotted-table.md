# Fixed: a flag for one table excused another

- **Found by:** a tester, which is a model. `write:orders` also excused the table `orders.payments`.
- **Cause:** One dot served both within names and between them.
- **Fix:** A field's name marks the separators that lead into its parts, and a flag must be the name of the field or of one that holds it. That covers counters, tasks, headers and JSON members too. See [the design](../true-trials.md).
- **Tests:** `TestAFlagExcusesNothingWhoseNameMerelyBeginsLikeIt`.
