# A restore under new credentials lowered the version

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** Version 17280145 served after 17284408.
- **Cause:** The number was counted from the age of the root certificate.
- **Fix:** It is counted from a fixed date.
- **Cost:** Version numbers after a restore have ten digits.
- **Test:** `TestARestoreNumbersByTheDate`.
