# A `Rest` that was copied to another type escaped erasure

- **Found by:** a model testing the core, by reading, and then a test.
- **Cause:** The managers followed undeclared fields only among the places of one named type. A Go conversion, or an assignment of the `Rest`, took them where no erasure or check looked.
- **Fix:** Structs with the same fields count as one. A `Rest` also remembers the struct that it was read into, and a write into any other fails.
- **Cost:** Unrelated structs that happen to have the same fields share their removed fields' names, and are erased together.
- **Later:** A `Rest` that had passed through `state.From` could still go anywhere, since a conversion must copy it. That took a rollback from a build that added a field to the old schema.
  It now keeps its struct's name through every conversion, and only the bytes that are about to be stored are checked. So after such a rollback, a copy to another table is refused.
- **Test:** `TestARestGoesOnlyWhereAnErasureFollowsIt`, and `TestARestKeepsItsStructThroughAConversion`, which was seen to fail and passed 20 runs with the race detector.
