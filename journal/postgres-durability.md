# Durability on PostgreSQL, behind a pooler too

**Problem.** An outside check found that a store server could not connect through PgBouncer, which refuses start-up parameters that it does
not know. With `ignore_startup_parameters` it connected, the settings were dropped, and a database whose default was
`synchronous_commit = off` acknowledged writes that no standby had. A database with no standby at all only caused a warning.

| Where to make the settings | Why not, or why |
| --- | --- |
| Start-up parameters | The fault above |
| `SET` on each new connection, read back | Right in session mode. In transaction mode the settings stay in some other session, and leak to its next client. A client cannot tell the modes apart: an idle pooler hands back the same session every time |
| **`set_config(…, true)` in each transaction, read back** | Right in any mode that allows a transaction. It adds four small statements and no round trip. Chosen |

Only the last was built. Named prepared statements are session state too, and PgBouncer 1.18 does not track them. A pooler shows itself by
a process id in its greeting that is not `pg_backend_pid()`; behind one, statements are unnamed. Direct connections keep their plans.

## Checking for the standby

A check on connecting is not enough, since connections last for an hour and the setting can be reloaded. A check at the start of a
transaction is not enough either: when `synchronous_standby_names` is emptied, PostgreSQL releases every waiting commit as a success,
with no warning. That is just what an operator does when the standby is down. So the setting is read again after `COMMIT`, in the same
pipeline, and such a commit is unknown. `max_wal_senders = 0` also turns the wait off, whatever the names say.

That was not enough. Sessions and the checkpointer each reload the configuration for themselves, and what I took for an instant between the two lasts for a whole
checkpoint. So the engine now [reads what the standby has flushed](bugs/postgres-checkpoint-skips-standby.md), although that needs a grant.
