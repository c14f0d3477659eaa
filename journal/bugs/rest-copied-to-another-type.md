# A `Rest` that was copied to another type escaped erasure

- **Found by:** a model testing the core, by reading, and then a test.
- **Cause:** The managers followed undeclared fields only among the places of one named type. A Go conversion, or an assignment of the `Rest`, took them where no erasure or check looked.
- **Fix:** Structs with the same fields count as one. A `Rest` also remembers the struct that it was read into, and a write into any other fails.
- **Cost:** Unrelated structs that happen to have the same fields share their removed fields' names, and are erased together.
- **Notes:** A `Rest` that has passed through `state.From` may still go anywhere, since a conversion must copy it. It holds a field only after a rollback from a build that added one to the old schema.
- **Test:** `TestARestGoesOnlyWhereAnErasureFollowsIt`.
