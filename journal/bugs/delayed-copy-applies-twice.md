# delayed-copy-applies-twice

- Found by: a model listing the known bugs, from a row of docs/limits.md. It has no script, since it takes a day.
- How it showed: a machine is suspended for over 24 hours with a write in doubt, and then sends it again. A `Put` overwrites
  later values. An `Update` is told that it lost, although it had won, and so makes its change again.
- Cause: a shard forgets a client a day after its last write, and could not tell a forgotten write from a new one.
- Fix: a server gives the shard's time when a client finds it, and each ticket carries that date. A shard answers `Outdated` to a
  ticket that is a day old, unless it has its verdict. With no copy in doubt, the client takes a new date and sends the write again.
  Otherwise the outcome is unknown. Clients that are in use renew the date hourly.
- Cost: 7 bytes in each write. A client that was idle for a day needs two more round
  trips for its first write, which ends as unknown if its reply is lost. Clients and servers of v0.5.0 use no dates, and keep the bug.
- Tests: `TestALateCopyOfAWriteIsNeverAppliedOrDenied` (shard), `TestOnlyAWriteThatIsNotInDoubtGetsANewDate` (kv) and
  `TestAServerDatesTicketsByItsShardsClock` (store).
- Rejected: a check of the client's own clock, since the pause can come after it; and keeping sessions for ever, which grows with every process started.
- Tried first: reading the time afresh for each client. That kept clients from finding a PostgreSQL server whose standby was silent.
