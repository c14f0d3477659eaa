# A replaced replica blocked a restore, and nothing named it

- **Found by:** a model testing backups and recovery on a real cluster.
- **How it showed:** A shard's servers were started empty, joined the replaced replica's group at its hello, and the restore asked for them to be
  started empty.
- **Cause:** An empty replica takes a seat from any sender.
- **Fix:** It now names a sender that it was not started with, and says what to do. The restore and `status` show that.
- **Cost:** The restore still fails until that replica is stopped.
- **Test:** `TestAnEmptyReplicaNamesTheStrangerThatSeatedIt`.
- **Notes:** Ignoring such a sender would stop an empty member with an outdated list from finding the only survivor of its group. The empty
  members cannot tell the two apart, and neither can restored managers, so the refusal stays. `TestAReplacedReplicaDoesNotBlockARestore` is expected to fail.
