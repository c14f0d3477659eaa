# A stopping process waited for a request that waited for its module

A model found this while trying to break the first fix of [only-replica-awaits-its-own-successor](only-replica-awaits-its-own-successor.md).
That file has the cause, the fix, its cost and its tests.
