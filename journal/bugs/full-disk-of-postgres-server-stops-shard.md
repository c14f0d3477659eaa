# One PostgreSQL server with a full disk stopped its shard's writes

- **Found by:** a model trying to break the fixes. No release had it.
- **How it showed:** After the database restarted, that server reported each batch as `unknown`. Clients kept to it, and `status` showed nothing.
- **Cause:** The server could not write `database-start`, which it must after its first commit under a new start. It still said that it served.
- **Fix:** Until the file is written, the server begins no batch, turns away clients that look for a server, and gives the error to `status` and
  `await`. It tries again four times a second.
- **Cost:** A shard whose servers all have full disks serves nothing after its database restarts.
- **Not taken:** Writing the file before the commit would erase the evidence of a loss that the batch then fails to note.
- **Test:** `TestAServerThatCannotWriteItsDiskLeavesTheShardToAnother`.
