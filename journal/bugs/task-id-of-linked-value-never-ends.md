# A `Send` never returned

- **Found by:** a tester, which is a model, in plain use of v0.9.0.
- **Cause:** The walk over a value's memory followed every simple path through a graph.
- **Fix:** A task's `Send` refuses an argument with a type that marshals itself, unless that is a well-known one. The walk over memory is deleted. [The design](../plain-task-ids.md) has the options.
- **Test:** `TestNoIDIsDerivedFromBytesThatMayVary`.
