# An error with a guarded map crashed its process

- **Found by:** a model trying to break the fixes, after [the first one](error-with-mutex-crashes-process.md).
- **How it showed:** The process died of a concurrent map iteration when the map lay behind a pointer, or was guarded by a lock outside the error.
- **Cause:** Copying an error iterates its maps, and nothing says which lock guards one. Two fixes had each taught the copy one more shape.
- **Fix:** No map of an error is iterated in place. Each is read through a private copy of its header, which Go's fatal check never finds marked,
  in two passes. If they differ, the field is lost. [A narrow race is left](error-map-under-other-lock-still-crashes.md).
  The error's own mutex is still held, since that makes the copy exact. The
  comparisons with a package-level variable and with an accessor's answer, which also iterated live maps, use such copies too.
- **Cost:** Each map in an error is read twice and copied once more. The header's type is found by its name in package reflect, so under a Go release
  that renames it maps are read in place, as in v0.5.0. `TestMapsArriveIfGoRenamesTheirHeader` then fails until this code follows. At first such a
  release stopped every program at start-up.
- **Test:** `TestAMapInTheMiddleOfAWriteIsLostAndEndsNothing`, `TestAMapThatAnotherLockGuardsArrivesRightOrNotAtAll` (without the race detector)
  and `TestMapsWithinAGuardedMapAreCopiedUnderItsLock`.
- **Notes:** Under a foreign lock this is still a read beside a writer, as it is for any other field, and the race detector says so. An entry that
  is being added may arrive as zero. The only rule with no such read is to copy no map. Even for unexported maps alone, that would make
  `errors.As` miss `connect.Error` and many validation errors in programs that work today, and a wrong answer is worse.
