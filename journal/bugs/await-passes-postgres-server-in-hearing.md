# `await` passed a PostgreSQL server that did not serve yet

- **Found by:** a model testing the fixes of old disks and of two databases.
- **How it showed:** Two servers were restarted in turn, with `await` between. Nobody served for up to 2 s, and 270 of 1,968 requests failed.
- **Cause:** A new server [waits for its clients' testimony](old-disks-lose-writes-unnoticed.md), but counted as healthy once it reached its database.
- **Fix:** Its description says what it waits for until a batch has passed every check. `status` shows that, and `await` waits.
- **Test:** `TestAPostgresServerIsHealthyOnlyOnceItServes`.

The fix was taken out to see a test fail, and the tests were run 20 times with the race detector on a busy host.
