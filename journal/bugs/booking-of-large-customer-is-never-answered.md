# The booking example could not charge a large customer

- **Found by:** a model testing under stress.
- **How it showed:** One customer's 21,845th booking held a place, and was never charged or answered.
- **Cause:** Every booking's ID was added to the customer's one record.
- **Fix:** Each payment has a record of its own.
- **Cost:** The example's table `accounts` is replaced by `payments`.
- **Test:** `TestNoRecordGrowsWithTheBookings`.
