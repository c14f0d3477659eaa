# A bad text setting took a rotated key back with it

This is what remained of [an earlier bug](automatic-rollback-revives-rotated-key.md).

- **Found by:** the model that fixed that one.
- **How it showed:** A deploy rotated a key, and its settings failed with the earlier binary even once their flags and numbers had gone back. The runtime then put back every text, and the key with them.
- **Cause:** The runtime guessed between two histories. In both, a deploy changes `api.key` and most requests then get 403. In one the new key has a typing mistake. In the other the old key had leaked, and the requests are the thief's.
- **Fix:** It refuses to guess. One check, on the settings of every automatic rollback, lets no text return that the serving settings have replaced or removed. That covers items of lists and keys of maps. `deploy` names the command that goes back by hand, and the notice `bad_release_serves` lasts until someone acts.
- **The same mistake elsewhere:** A key also returned if the earlier binary rejected the new one, or if it lay in a list whose items could not be matched. The check covers both.
- **A hole in the first fix:** A model testing it rotated a password and mistyped a number in one nested table, and nothing was rolled back. Tables are now put back field by field. A case of `TestAnAutomaticRollbackPutsBackNoMoreSettingsThanItMust` was seen to fail without that.
- **A second hole:** The same model removed one of two like grants from a list, and it returned, since one item could stand for both. Each now needs a match of its own, with just its texts. A case of the test below was seen to fail without that, and `TestEachItemOfAListNeedsAMatchOfItsOwn` has more.
- **Not taken:** Trying the texts one by one would revive the key for the length of a watch. A mark on secret settings would be a new feature, and protect only those who use it.
- **Cost:** Availability. A wrong address or password serves until an operator comes, and so does a bad binary whose changed text the earlier one rejects.
- **What still goes back:** Numbers, flags, and texts that a deploy only added, which uncovers the binary's own default.
- **Test:** `TestAKeyStaysRotatedWhenAnotherTextIsTheFault`. It was seen to fail without the fix, and passed 20 times under load without the race detector, before the two holes were mended.
