# A fault test demanded doubt of a version that had recovered

- **Found by:** `TestCutAndLostMachineInAnOverload`, once, on a busy host.
- **How it showed:** `deploy` exited with 0, where the test expected `doubtful`.
- **Cause:** The test was wrong. Its overload ends 27 s after the cut, and a watch may last 60 s. If the old version's last requests already show the whole
  overload, the watch ends in doubt after 10 s. If they do not, and the machines are not all short of CPU, the loss stays a suspicion and the watch goes on.
  In the failed run it did. The verdict came about 25 s after the overload had ended, and said `good`, apart from losses "which has ended". The manual
  promises just that of trouble that ends by itself.
- **Fix:** The test reads the history as the overload ends. The deploy may succeed only if it had no verdict by then, and must otherwise end in doubt.
  It may never be blamed. The load, the timing and the seed are the same.
- **What failed:** Six runs beside a heavy load all ended in doubt, since a starved host excuses the loss at once. The judge's model gave both verdicts for one
  overload, depending on its seed.
- **Test:** `TestAVersionIsGoodOnlyOnceItsOverloadHasEnded` also shows that an overload which outlasts the watch always ends in doubt.
