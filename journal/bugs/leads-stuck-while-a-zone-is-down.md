# No shard's lead could move while a zone was down

- **Found by:** two runs on 156 real machines. Booking p99 was 3.4 and 5.6 times the steady figure until the zone returned, while routes without writes were well.
- **How it showed:** The manager logged `too few followers are up to elect`. Leaders stayed on hosts with loads of 1.3 and 1.7, where 1 means nothing to spare.
- **Cause:** A chosen hand-over borrowed the test for a leader that must give up, which asks whether the followers can elect a successor without it. One of three cannot.
  The elections after a zone's loss take no account of load, so that is just when leads must move.
- **A wrong guess:** After an earlier run like these, we blamed only our own layout, which had three replicas on each host.
- **Fix:** A leader that hands over by choice counts its own vote.
- **Test:** `TestABareMajorityCanHandOver`.
