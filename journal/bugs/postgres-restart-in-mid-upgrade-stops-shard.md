# A restart of PostgreSQL in the middle of an upgrade can stop its shard

- **Found by:** a model testing the store, on real processes.
- **How it shows:** The database restarts while one of the shard's servers is down and another runs v0.6.0. The shard stops until `shard resume`.
- **Cause:** That release takes a silent server for a loss, and writes the same row as for a real one.
- **Open.** The row does not say which it was. To serve on would replay answers whose writes a real loss has taken, so the stop stays.
- **Two histories:** In both, server B stops for good, the database starts again, and server A of v0.6.0 writes that row. In the first, the database starts with all its files. In the second, B had confirmed one more write,
  and the database starts from files that lack it. The rows and A's note of its last commit are the same, and neither the managers nor the clients of that release kept a mark.
- **Test:** `TestARestartThatAnEarlierReleaseTookForALossStopsNoShard` is expected to fail. It writes that row itself.
