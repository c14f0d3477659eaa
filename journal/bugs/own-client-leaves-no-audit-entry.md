# A rewritten client leaves no true audit entry (open)

The manual admits it, as a model that read it noted. The `placewell` command asks for its own entry, and the managers serve an operation without one.

No fix has been tried yet. The managers could log each operation themselves, but store servers and nodes also serve operators, and have no log.

Test: `TestAClientOfOnesOwnLeavesAnAuditEntry`, as an expected failure.
