# Many tables with an expiry depose the leading manager (open)

- **Found by:** a tester, which is a model.
- **How it shows:** With 3,000 empty tables the leader changed six times, a deploy had not ended after 56 s, and 599 of 3,841 requests failed.
- **Cause:** The walks of all tables start at once, and before each page `Keeper.expiries` works out every table's expiry again. The test shows the second of these.
- **Test:** `TestAPageOfExpiryCostsNoMoreBesideManyTables` is expected to fail.
