# A new leader could judge a version against nothing

- **Found by:** `TestANewLeaderGoesOnJudging`, which failed once on a loaded host.
- **How it showed:** The verdict compared the new version with `0 of 0` requests of the old one.
- **Cause:** The judge logged its notes on its own tick, every 200 ms. That rollout cut after 192 ms, and its leader stopped at once.
- **What failed:** Twenty offsets of the deploy did not show it again. A tick of 2.3 s showed it four times in four, and never with the fix.
- **Fix:** The entry that logs a cut carries the notes.
- **Test:** `TestTheNotesAtACutNeedNoWatch`, and the test that found it.
