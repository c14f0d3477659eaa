# A schedule refused `7` and `SAT-SUN`

- **Found by:** a tester, which is a model.
- **Cause:** The library has Sunday only as day 0.
- **Fix:** A day or range that ends the week is spelled out before the library reads it.
- **Test:** `TestSchedulesThroughChangesOfTheClocks`.
