# The base for an undone change hid another base

- **Found by:** a model reading the merge.
- **How it showed:** In a test, a build with two conversions wrote under a rule that keeps every form. After the oldest version's write, 2700 ms read as 2000.
- **Cause:** The middle form had two bases under one ID, one for each neighbour, and only the first was looked at. A clash with a real form's ID is
  no likelier than one between two schemas, since each is 64 bits of a hash.
- **Fix:** A base is found by its digest, and a write carries all the bases of a form. Builds of v0.5.0 carry only the first, so the one that their writes need comes first.
- **Cost:** None.
- **Test:** `TestTheBaseForAnUndoneChangeDoesNotHideAnother`.
