# A restart beside a hung disk stops the group

- **Found by:** a tester, which is a model.
- **How it showed:** A server was back 15 s after SIGTERM, and stayed "catching up". Beside a dead server the shard served again at once.
- **Cause:** A member with a hung disk still gives tokens, from memory. So its peer held a full set, which lasts 8 s, in place of a partial one, which lasts 10 minutes.
- **Fix:** A witness says in its answer whether its disk hangs, and [is left out if the others are enough](../prompt-renewals.md). A witness of v0.9.0 does not say so.
- **Test:** `TestARestartBesideAHungDiskNeedsNoOperator`.
