# The booking example's trays filled under load

- **Found by:** a model testing under stress.
- **How it showed:** At 300 bookings a second the sweeper fell behind, a tray reached 1 MiB, and bookings stayed unknown.
- **Cause:** Open bookings shared 16 records, and were closed one at a time.
- **Fix:** Each has a record of its own, and the sweeper scans them and closes 100 side by side.
- **Cost:** The example's table `open` is replaced by `open-bookings`.
- **Test:** `TestNoRecordGrowsWithTheBookings`.
