# Many cancellations of large tasks jam a shard

- **Found by:** a tester, which is a model, before keyed tasks were released. A transaction cancelled one key 90 times, and that had 1,000 tasks of 60 kB. It was confirmed, and its locks were never resolved.
- **Cause:** Each cancellation deleted a page of tasks and wrote a new head, all in the one step that resolves the lock. That batch was over the limit at every try.
- **Fix:** Once a cancellation has left a cancelled head, the later ones only raise the mark. The head's claim goes on with the deletion.
- **Test:** "a commit cancels a line of large tasks many times" in `TestConformance`.
