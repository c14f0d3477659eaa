# A declared error no longer matched its kind

Found by a model testing clients and connectors. An `Is` method compared a pointer field with an undeclared target, and turned false after a call.

The copy's `Is` was trusted, though its pointers are all new. If it says no, it is now asked again with the target's pointers in place of equal
ones. A yes then raises the usual panic for a missing declaration. Only a failed match of such a type pays for that.

Test: `TestAnIsMethodThatComparesAnUndeclaredPointerDoesNotTurnFalse`.
