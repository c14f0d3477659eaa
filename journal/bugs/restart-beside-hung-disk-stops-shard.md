# A restart beside a hung disk stops the group (open)

- **Found by:** a tester, which is a model.
- **How it shows:** A server was back 15 s after SIGTERM, and stayed "catching up". Beside a dead server the shard serves again at once.
- **Cause:** A member with a hung disk still gives tokens, from memory. So its peer holds a full set, which lasts 8 s, in place of a partial one, which lasts 10 minutes.
- **Test:** `TestARestartBesideAHungDiskNeedsNoOperator` is expected to fail.
