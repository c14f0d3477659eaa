# Fixed: copies listed what their request had left

- **Found by:** a tester, which is a model. Every copy of a checkout found the cart empty, so a wrong price passed.
- **Cause:** Listings come from the real store, and ignored the undo.
- **Fix:** A copy that lists a table which its request has changed is stopped. See [the design](../true-trials.md).
- **Tests:** `TestACopyThatWouldListWhatItsRequestLeftIsStopped`.
