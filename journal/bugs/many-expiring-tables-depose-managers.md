# Many tables with an expiry deposed the leading manager

- **Found by:** a tester, which is a model.
- **How it showed:** With 3,000 empty tables the leader changed six times, a deploy had not ended after 56 s, and 599 of 3,841 requests failed.
- **Cause:** The walks of all tables started at once, and before each page `Keeper.expiries` worked out every table's expiry again.
- **Fix:** The expiries are worked out once for each state of the managers. A pass begins 20 ms after the last one has ended, or has run for 250 ms. A pool of fixed size would have let a few large tables hold up the rest for hours.
- **Cost:** 3,000 tables take over a minute for one round.
- **Tests:** `TestAPageOfExpiryCostsNoMoreBesideManyTables` and `TestTheExpiriesOfManyTablesBeginInTurnAndPassALargeOne`.
