# A module that crashed its process later was never isolated

- **Found by:** a model, in an earlier round.
- **How it showed:** A timer ended the process 1.5 s after each call. The search cleared every suspect, and other routes went on failing.
- **Cause:** Timers that the culprit had left in the shared processes ended those just after its trial began, which cleared it.
- **Fix:** In a trial's first 20 s, the first crash of each machine's shared process clears nobody.
- **Not taken:** Discounting that crash for the whole trial would let trials time out where crashes are rare.
- **Cost:** Each trial takes one more crash a machine.
- **Test:** `TestATrialIsNotMisledByWhatItsSuspectsLeftBehind`.
