# One bad record made a sweep read its table without end

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** `up` panicked on one record. The idle cluster read the whole table every 2 s, and `status` showed nothing.
- **Cause:** Every failure of a sweep was retried after about a second, and only logged.
- **Fix:** A record that the program cannot rewrite raises the notice `sweep_failing`, with the table and the key. The pause then doubles from 10 s to
  15 minutes. A failure of the store is still retried at once.
- **Cost:** After the record is mended by a `Put`, the sweep may end up to 15 minutes later.
- **Test:** `TestASweepThatMeetsABadRecordSaysSoAndRests`.
