# A chain of local calls waited for its first module's successor

A model found this while trying to break the first fix of [only-replica-awaits-its-own-successor](only-replica-awaits-its-own-successor.md).
That file has the cause, the fix, its cost and its tests.
