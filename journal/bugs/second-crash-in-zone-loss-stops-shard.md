# A second crash beside a dead member stops the group (open)

- **Found by:** a tester, which is a model.
- **How it shows:** The server was back after 10 s, and the shard served nothing. With 3 s between the crashes it served again.
- **Cause:** `trustIfHonoured` keeps the inherited full set of tokens, which lasts 8 s, until the next round replaces it by a partial one.
- **Test:** `TestASecondCrashJustAfterCountingAgainNeedsNoOperator` is expected to fail.
