# A new element got the removed field of the one that it replaced

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** An update replaced a piano with a bolt, and the old version read the piano's discount on the bolt.
- **Cause:** The merge took a single changed element for an edit.
- **Fix:** [Elements are no longer paired](numbered-list-swaps-derived-fields.md), so the write is refused.
- **Test:** `TestADownThatDropsAFieldOfAListRefusesToChangeIt`.
