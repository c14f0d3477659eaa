# A PostgreSQL shard's server could be neither replaced nor revoked

- **Found by:** a model testing the operator's tools.
- **How it showed:** `replace` never ended, and `revoke store` said to run `replace` first.
- **Cause:** `replace` took every store server for a member of a Raft group.
- **Fix:** It first asks the servers what they are. A server that uses the shard's database only takes the old one's place in the map. One that uses another
  database is refused. If no old server answers, the new one's database must itself name the shard.
- **Cost:** `replace` waits 2 s longer for each silent server that it asks. A copy of the database passes for the database, as it does in `shard add`.
- **Test:** `TestOnlyAServerOfTheSameDatabaseSucceedsAnother` covers the new check. The tester's script failed before the fix, and passes with one server and with two.
