# An amount lost its currency across a call

Found by a model testing clients and connectors. An amount with a pointer to a package's variable arrived with a pointer to a copy, if its `big.Int` had
been paid down to zero, or was embedded.

A value went either by its methods or by its structure. If the methods lost anything, even an empty slice, or might have been promoted, the structure
went and lost the pointer. Now both go in that case, and the copy takes each pointer that the methods restore, up to four deep and outside maps.
Such a value is unmarshalled twice more.

Test: `TestAValueKeepsThePointersThatItsMethodsRestore`.
