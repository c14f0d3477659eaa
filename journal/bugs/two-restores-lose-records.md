# A second `restore store` left half of the records out

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** A restore was given again while the first still ran. The first exited 0, and over half of 60,000 records were absent.
- **Cause:** A held shard had no owner. The second command erased what the first had loaded, and the first went on and opened the shard.
- **Fix:** Each shard records the attempt, the backup's hash, its stage and its count of pages. A step is taken only if it follows from that record,
  so a displaced command fails, as does one whose shard was reset or lost a page.
- **Cost:** One more row and operation. A restore now needs every store server to run this release.
- **Test:** `TestARestoreThatAnotherHasDisplacedFails` and `TestARestoreThatHasLostAPageCannotEnd`.
