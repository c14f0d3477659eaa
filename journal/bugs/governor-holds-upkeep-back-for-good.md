# The governor could hold expiry or a move back for good

- **Found by:** a model reading the code. No release had it.
- **Cause:** Expiry could be slowed to 5,000 records a second, whatever the rate of inserts, so a table could grow until its disk was full.
  And only commits undid a slowdown, of which it took up to 5,200. A giver whose writes had stopped stayed slow.
- **Fix:** Records that have outlived their expiry by a tenth are deleted at top speed. All work regains that speed after 5 s without a slow commit.
- **Test:** `TestExpiryThatIsOverdueGivesWayToNoWrite`, `TestARecordIsOverdueOnceItHasOutlivedItsExpiryByATenth` and `TestWorkRegainsItsSpeedOnceTheRequestsHaveStopped`.
