# `await` passed a spare that had just exited

- **Found by:** a model trying to break [the fix before](await-never-knows-a-spare.md).
- **How it showed:** For under a second after a spare's exit, `await` said that it was at work.
- **Cause:** It believed the leading manager's last poll.
- **Fix:** It also asks the spare itself.
- **Cost:** None.
- **Test:** `TestASpareIsAtWorkOnlyWhileItAnswers`, which was seen to fail.
