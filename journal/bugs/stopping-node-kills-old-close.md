# A stopping node cut a retired version's `Close` short

- **Found by:** a model trying to break the fixes.
- **How it showed:** A node with nowhere to move its modules got SIGTERM, and killed the old version after 12 s of its 90.
- **Cause:** It made room for every ordered version that it did not run, although it would start none.
- **Fix:** It makes room only when room is what a version lacks.
- **Cost:** Such a node can take the whole 90 s to stop.
- **Test:** `TestARetiredVersionIsHurriedOnlyForItsMemory` failed before the fix.
