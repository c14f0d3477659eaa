# The leading manager printed a program's words

- **Found by:** a model that read the code against the rules for secrets.
- **How it showed:** The reason for a dropped build, and a verdict's evidence, were in the leader's output in the clear. A failed `open` may quote a password there.
- **Cause:** Quotes were sealed in the managers' log, but not left out of what they print.
- **Fix:** Those lines omit the quotes. `placewell history` still shows them to an admin or a deployer.
- **Cost:** None.
- **Test:** `TestTheLeaderPrintsNoWordsOfAProgram`, which was seen to fail.
