# A stall of the managers and the store made every gateway refuse

- **Found by:** a model reading the code. No release had it.
- **How it showed:** When both were paused, nodes with a `--zone` refused all requests after 1.7 s, even those that need no store, with most of a lease left. A fleet of one zone did so too.
- **Cause:** A node took silent servers as proof that its own zone was cut off.
- **Fix:** Orders name a node in each of a few zones. A zone is cut off only if there is another, and none of those nodes' hosts answers.
- **Test:** `TestAStallOfTheManagersAndTheStoreIsNoCutOffZone`.
