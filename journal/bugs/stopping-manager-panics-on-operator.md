# A manager that was stopping panicked when an operator connected

- **How it showed:** `TestSparesReplaceEveryFirstMemberAndTheOldDisksReturn` failed now and then on a busy host. One of the managers that had returned never became a spare.
- **Cause:** A replaced manager closes its log, and then its server, since the log needs the server to hand over. Each operator that connects is screened by a read of the state, and Pebble panics
  at a read once it is closed. The test's `status` came in between, so the process died before it had set its state aside. Any stop could end so.
- **Wrong guesses:** That the returning members had revived their old group, or that the short `--heal-after` had given one of them a seat. The log of a failed run had the panic's stack.
- **Fix:** A replica that closes refuses new reads of its state with an error, and waits for those that have begun. So no caller has to know whether the log is still open.
- **Tests:** `TestAReadBesideOrAfterCloseGetsAnError`, which panics without the fix.
