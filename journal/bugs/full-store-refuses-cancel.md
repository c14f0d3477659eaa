# A full store refuses a cancellation

- **Found by:** a tester, which is a model, before keyed tasks were released. On a nearly full disk, `Cancel` and `task cancel` were refused, although they make room.
- **Cause:** A cancellation is a write with a value, and three places let only deletions pass.
- **Fix:** All three ask one function, which also passes commands that only cancel.
- **Test:** `TestAFullDiskTakesACancellationAndNoSend`.
