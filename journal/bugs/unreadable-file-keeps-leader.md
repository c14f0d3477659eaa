# A leader with an emptied file of state kept the lead

- **How it showed:** One of the leader's tables was cut to no bytes. Some records could not be read for as long as it led, in 3 runs of 4.
- **Cause:** A read of a file that was already open ended in `io.EOF`, which the watch on the disk took for no fault. Damage that Pebble itself
  noticed, such as a wrong checksum, ended the process with a panic.
- **Fix:** A short read of a table, and any damage that Pebble reports, count as a failed read. The replica gives up the lead, keeps its vote, and is not healthy.
- **Tests:** `TestALeaderWhoseReadFailsGivesWay` and `TestADamagedTableIsNotCopied`.
