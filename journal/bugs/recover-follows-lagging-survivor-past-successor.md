# `recover` passed over a successor that the best disk had missed

- **Found by:** a model testing the operator's tools.
- **How it showed:** In a group of five, a member had missed a `replace`. With the successor rebooting, `recover` went on from that member, and 40 records went
  back.
- **Cause:** The [earlier fix](recover-passes-over-absent-successor.md) made an exception: it ignored the operator's list if that had the best disk.
- **Fix:** The exception is gone. Every address in that list must answer, be listed by the best disk, or be named as lost.
- **Cost:** A credential file that still lists a replaced manager makes you name that address too.
- **Test:** `TestRecoverWaitsForASuccessorThatTheBestDiskMissed` failed before the fix. The tester's script left the replaced address out of its second
  `recover`, which is refused as documented. With that address, it passes.
