# postgres-large-overwrites-stall-shard

**Found by** a model testing the PostgreSQL connector. Replacing 400 records of 1 MB moved 17.8 GB, and most writes ended unknown.

**Cause.** Each batch fetched the old value of every waiting write, though only two or three fit.

**Fix.** A batch reads ahead only for the writes whose new values could fit in it. Many small writes over large records are still read together, but only once.

**Cost.** None.

**Test.** `TestABatchReadsAheadOnlyForWritesThatMayFit`.
