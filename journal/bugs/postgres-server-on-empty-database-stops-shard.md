# One server on an empty database stopped its shard

- **Found by:** a model testing the operator's tools.
- **How it showed:** The first of two servers was restarted with another database's name. Every read failed, although the second was well. `await` passed it,
  and `status` showed nothing.
- **Cause:** A server that holds no shard says that it can serve, since a shard is set up through it, and the first in the list has precedence.
- **Fix:** Such a server says that its database is blank. It then comes last, and a client that has it goes on looking. `status` and `await` name it, and
  servers of one shard whose databases differ.
- **Cost:** Setting up a PostgreSQL shard takes about a second longer. Clients do not pass over a server that has another shard's database, which only `status`
  and `await` report.
- **Test:** `TestClientsPassOverAServerWhoseDatabaseIsBlank` failed before the fix.
