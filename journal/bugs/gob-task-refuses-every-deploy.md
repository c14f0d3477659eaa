# A task whose argument uses gob had every later binary refused

- **Found by:** a tester, which is a model. A program with no table could not deploy its second binary.
- **Cause:** The check on bytes that vary took a task's arguments for a table, though no write changes one. A retry copies it, and a sweep keeps the bytes of each value that its conversion leaves alone.
- **Fix:** The check and its warning pass over tasks.
- **Test:** `TestATasksArgumentWhoseBytesVaryNeedsNoDeclaration`.
