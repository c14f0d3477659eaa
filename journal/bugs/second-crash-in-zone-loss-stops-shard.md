# A second crash beside a dead member stops the group

- **Found by:** a tester, which is a model.
- **How it showed:** The server was back after 10 s, and the shard served nothing. With 3 s between the crashes it served again. A crash just after another member's reboot stopped the group too.
- **Cause:** A replica changed its tokens only at the end of a round of half a second. So an heir served while it still held the full set that it had inherited, which lasts 8 s.
- **Fix:** An heir renews its tokens as it comes to count, and logs nothing until its mark has them, for at most a second. [The design](../prompt-renewals.md) has the rest.
- **Test:** `TestASecondCrashJustAfterCountingAgainNeedsNoOperator` and `TestACrashJustAfterAnothersRebootNeedsNoOperator`.
