# Deleting many large records at once stalled a PostgreSQL shard

- **Found by:** a model following a lead about the size of batches.
- **How it showed:** On a busy host, 499 of 500 simultaneous deletes of the largest records still failed after three tries and 37 s. With the fix, all were done in 16 s.
- **Cause:** A batch reads the old record of each request, and neither a delete nor a read shows how large that is. The batch timed out, and its clients sent all of it again.
- **Fix:** After a batch has failed slowly while reading, the next takes an eighth as many requests. The limit grows again with each full batch. Reads have the same rule.
- **Cost:** The first such batch still holds the shard up for 2 s.
- **Test:** `TestABatchThatCannotReadItsRecordsInTimeIsFollowedBySmallerOnes`.

The fix was taken out to see a test fail, and the tests were run 20 times with the race detector on a busy host.
