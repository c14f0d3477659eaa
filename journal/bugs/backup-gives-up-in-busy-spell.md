# A backup gave up after a few busy seconds

- **Found by:** a model running the store's tests at a load average near 200 on 18 cores.
- **How it showed:** `TestABackupDuringAMoveIsOfOneInstant` failed once, because no attempt had every shard paused at once.
- **Cause:** Only four of a backup's eight attempts allowed the longest pause, and they all fell within about 6 s.
- **Fix:** It makes 24 attempts. The longest pause is the same, so a machine that stays starved still fails the backup, with the same message.
- **Cost:** A backup that cannot succeed says so after about 30 s, and pauses the writes more often meanwhile.
- **Test:** That test, unchanged. I have none that fails reliably without the fix.
