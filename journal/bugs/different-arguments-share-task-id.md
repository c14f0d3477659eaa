# Two different orders got one ID

- **Found by:** a tester, which is a model, in plain use of v0.9.0.
- **Cause:** If a type's bytes varied, the ID came from a walk over its memory, which left out whatever lay behind a lock.
- **Fix:** A task's `Send` refuses an argument with a type that marshals itself, unless that is a well-known one. The walk over memory is deleted. [The design](../plain-task-ids.md) has the options.
- **Test:** `TestNoIDIsDerivedFromBytesThatMayVary`.
