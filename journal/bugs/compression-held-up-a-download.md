# A busy manager sent nothing while it compressed a binary

- **Found by:** the short audit, whose ten clusters share a few cores. A deploy took 14 s to be queued.
- **Cause:** A manager compressed the whole binary before it sent the first byte. Short of CPU, it needed up to 16 s for 15 MB. The other managers gave up after 10 s of silence, and the command uploaded the binary again.
- **Wrong guesses:** a slow `fsync`, and the 10 s that a deploy may wait for the store's schemas. Timers around each step showed under 0.3 s in either.
- **Fix:** A manager gives compression 1 s. After that it sends that binary as it is, and does not try again for two minutes.
  In one run of each on five shared cores, the slowest copy to a majority of managers took 11.6 s before and 3.8 s after.
- **Not chosen:** Sending the pieces as they are made ends the silence, but the download still lasts as long as the compression.
- **Test:** `TestAManagerThatCompressesTooSlowlySendsItAsItIs`.
