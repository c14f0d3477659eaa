# A check of the backup's order and lost files

A model that wrote none of it tested [the shards' order](backup-order.md) and the notice `backup_lost` on real processes. Each run had two shards of three servers, and one client that
wrote numbered records in turn through several nodes. A restored instant is out of order if it lacks a record below its highest. Each was run once, unless the table says otherwise.

| Tried | Result |
| --- | --- |
| A rolling upgrade from v0.8.0 under writes. Servers went back to the old binary, and the managers restarted while the shards were mixed. | One unbroken period, no alarm, and the three sampled instants were in order. |
| A killed leader, a paused one, a whole shard down through an election of the managers, `shard add`, `shard remove`, a restore and a second `backup start` | The only hole was the restore's, and `backup_lost` never showed. When all servers were killed, the last instant was 0.6 s old. |
| A retention of a minute, with new bases and rolling restarts | No false `backup_lost`, and `status` showed the oldest instant that `verify` did. There was one hole of 36 ms, though all servers had one clock. |
| 16 and 64 busy loops on the servers' four cores | No hole in 47 s. |
| The clocks of one shard were set during a cut, and the target then lost that shard's notes of agreement | **A wrong answer, in one run of two.** `verify` called the backup whole, and an instant that had been refused was restored with no flag, and lacked three earlier writes. |

The cause of the last was that a chain with no notes passed for one of v0.8.0, which says nothing of its order. A restore and `verify` now check the notes against the log.
The same run then showed `backup_lost`, `verify` failed, and none of the refused instants was restored.

The tests that the change replaced were read too. They are as strict for what remains: the helper that reads instants in any order serves only the tests of causes and transactions,
and the test of shards that are cut apart requires the refusal. The rule for clones and the shared directory were read, and not run.
