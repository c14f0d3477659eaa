# One refund got two IDs on two machines

- **Found by:** a tester, which is a model, in plain use of v0.9.0.
- **Cause:** The ID was derived from a type's own bytes whenever they repeated within one process, but gob numbers types in the order in which each process meets them.
- **Fix:** A task's `Send` refuses an argument with a type that marshals itself, unless that is a well-known one. The walk over memory is deleted. [The design](../plain-task-ids.md) has the options.
- **Test:** `TestNoIDIsDerivedFromBytesThatMayVary`.
