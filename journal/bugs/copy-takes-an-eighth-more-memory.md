# A copy takes an eighth more memory than its records (open)

- **Found by:** a tester, which is a model.
- **How it shows:** A copy of 479 MiB of records went from 487 MiB to 539, and stayed there.
- **Cause:** `Writer.compact` begins only once the vacant words are an eighth of the live ones.
- **Test:** `TestACopyWhoseRecordsGrowTakesLittleMoreThanThey` is expected to fail.
