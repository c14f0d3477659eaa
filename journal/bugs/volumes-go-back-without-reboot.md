# A shard serves from old volumes on hosts that ran on

- **Found by:** a tester, which is a model. With the managers frozen, a shard's volumes were copied and it confirmed 20 writes. Its only node died, and it returned on the copies. All 20 read as absent, and `status` showed no problem.
- **Cause:** Only the managers and the clients were witnesses of a shard's commits. A replica saw that its mark did not fit its disk, and merely ignored the mark.
- **Fix:** Each store server keeps the latest commit that it told of in its host's memory, and [testifies to it](../old-disks-and-old-majorities.md#the-hosts-are-witnesses). A doubt ends only once the shard's servers have been asked.
- **Tests:** `TestOldDisksDoNotServeOnHostsThatRanOn`, and the others in `internal/store/told_test.go`.
