# A server with the wrong connection string stopped a healthy shard

- **Found by:** a model testing the store on real processes.
- **How it showed:** One server was started with another shard's `--postgres`. That shard stopped at once, and stayed stopped after the mistake was
  corrected. Only `shard resume --accept-data-loss` brought it back, which ended every stored answer.
- **Cause:** A server's last commit did not say whose it was, so any other shard's rows lacked it. The same happened when a restarted server answered
  another shard's roll call, or had raised the floor in an empty database.
- **Fix:** A mark names its shard, also on the server's disk, and proves nothing about another. A commit to empty rows leaves no mark.
- **Tests:** `TestAServerWithTheWrongConnectionStringStopsNoShard` and `TestARestartedServerAnswersOnlyItsOwnShardsRollCall`.
