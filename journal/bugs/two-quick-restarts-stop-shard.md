# Two clean restarts stopped a shard that had a dead member

- **Found by:** a model testing replication and healing.
- **How it showed:** A follower was stopped twice within half a second, and the shard took no write until the dead member returned.
- **Cause:** The leader logged the first new incarnation's admission, which used up its token. It stopped before it had shown that token, so it was not trusted and got no new one.
- **Fix:** A replica that is about to stop shows its tokens at once, and waits for them to be honoured. The rules of trust are unchanged.
- **Cost:** Such a stop takes 2 s longer if the witness is gone.
- **Since then:** A replica that does not count yet [passes its tokens on](../crash-marks.md) to the next incarnation, so it need not wait.
- **Tests:** `TestASecondCleanStopBeforeTheFirstOnesTokenIsHonoured`.
