# A restart of a program's only binary refused writes of a gob type

- **Found by:** a tester, which is a model. During `deploy --again`, the requests that were under way at the cut failed to change such a value.
- **Cause:** A version stopped taking the stored bytes for its own at any cut, even one to the same binary.
- **Fix:** From the admission of the next version on, the policy says whether only the same binary follows. The version then keeps its standing. A policy that comes late only refuses.
- **Test:** `TestAVersionKeepsItsOwnTypesWhileOnlyItsBinaryFollowsIt` and `TestAFirstBuildChangesItsOwnTypesPastACutOnlyToItself`.
