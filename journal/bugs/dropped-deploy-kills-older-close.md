# A dropped deploy cut a retired version's `Close` short

- **Found by:** a model following an earlier tester's lead.
- **How it showed:** A deploy came while a dropped version was exiting. A retired version was killed after 12 s, with memory free, and stored 12 of 30 rows.
- **Cause:** A node has no room while a dropped version exits, and it then hurried every version that was leaving.
- **Fix:** It hurries the dropped versions first, and a retired one only if there is still no room.
- **Cost:** None.
- **Test:** `TestARetiredVersionIsHurriedOnlyForItsMemory` failed before the fix.
