# Reads of large records take a store server past its memory (open)

- **Found by:** a tester, which is a model.
- **How it shows:** Thirty requests that each read 100 records of 1 MB took the leader from about 200 MiB to between 986 and 1,377.
- **Cause:** Every bound on reads counts operations. `runReads` fetches up to 2,048 values before it sends one, and the next batch does not wait for those to be sent.
- **Test:** `TestABatchOfReadsIsBoundedInBytes` is expected to fail.
