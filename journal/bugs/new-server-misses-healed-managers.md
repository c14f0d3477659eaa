# A new store server did not find a leader that had been a spare

- **Found by:** a model reading what the manual admits.
- **How it showed:** By reading, and then in a test. It was worse than the manual said: the server stayed unknown although managers ran at the addresses in its file.
- **Cause:** Only the leader answered a hello, and only the leader's own greeters were polled.
- **Fix:** Any other manager, or a spare, names the leader, and the server greets that.
- **Cost:** None.
- **What failed:** Once a join needed the leader's revocations, a spare could sign for nobody, since it follows no leader. The test failed 8 runs of 20. A spare now asks the one that polls it.
- **What is left:** If nothing runs at any listed address, the server has nobody to ask, and nobody knows of it. It logs that the list must be corrected.
- **Tests:** `TestANewStoreServerFindsALeaderThatItsFileDoesNotList`.
