# Sending a write again

## The problem

A leader that is lost takes the replies of some committed writes with it. To fail nothing, the client must send them
again. To apply nothing twice, the shard must know them, in bounded space.

## The design

Each write has a ticket: the client's incarnation, a sequence number, and the lowest sequence that the client may still
send. The shard keeps the verdicts above that mark in one row for each client, in the same transaction as the write.

Remembering only the applied writes is not enough. Copy 0 is held up in a paused server, copy 1 loses and the client is
told so, the rival's record is deleted, and copy 0 arrives and wins. So tickets count tries, and a verdict on a later try
bars the earlier ones. A first try that loses records nothing. `TestCopiesOfAWriteAgreeWithTheLastAnswer` permutes this.

The usual design moves these verdicts with their keys when a shard splits. Here a client leaves a shard only on the
verdict "not mine", which that shard gives after consulting its own memory, and slots never move back. So nothing moves.

## Noticing a silent leader

The first client gave up on a connection after 1 s of silence and then asked every server. Alone it looked fine: the
longest wait with a paused leader was 1.3 s. In a trial, bookings waited 2.2 s while reads were back after 1.05 s.

A booking reaches the store through the gateway's client and then through a process's. The second had sent nothing since
the pause, so it began its own second only when the first had finished. Each further module would have added one.

A shorter limit would close good connections whenever a shard is slow, and a fleet's TLS handshakes would then slow it
more. Instead, after 100 ms without any reply, the client asks all servers who serves and keeps waiting. It abandons its
connection only when another server has proved that it leads.

| `workloads/faults-stores.json`, 6 machines | booking p99 around the fault |
| --- | --- |
| leader paused, or cut off; give up after 1 s | 2,224 ms, both |
| ask after 100 ms (worst second) | 869 ms and 852 ms |

The first version is in the history, just before the commit "Ask for another store server as soon as replies stop".

## PostgreSQL

A row can be visible on the primary and absent from the standby, after a cancelled wait or a restart. Calling the
cancelled commit unknown does not cover that: the resend finds the write's verdict and would report success. So every
transaction, reads included, writes to the log and waits for the standby itself.

`idle_in_transaction_session_timeout` frees the lock of a stalled server, but a session that stops between two statements
of a pipeline is not idle. A server that has waited 1.2 s for the lock now ends such a holder. My first test of that
stalled inside the first statement, where the idle timeout still applies, and so passed without reaching the new code.

### A silent primary

After a promotion the shard stayed down for 16 s in 8 of 21 failovers. pgx closes a connection that timed out in the background: it dials the
same host to cancel the statement, for up to 15 s, and its pool keeps the connection's place meanwhile. Eight timeouts filled the pool. A failed
connection is now taken out of the pool at once, and the pool's own ping, which fails the same way, is off. A larger pool would only have taken longer to fill.

With one server, 16 busy clients and a proxy that went silent, the first write after the promotion took 14.4 to 17.9 s in 12 runs, and now takes
0.4 to 3.9 s. My first three attempts did not reproduce it, because they had a second server whose pool was nearly empty.

## A new list of servers

A search ran for up to 10 s with the list that it began with, and a path outlived the map that named its server. Old servers that came back
with an old copy of the shard were then used. Now a changed list ends the search and closes the path. A process tells its node which map it has,
and connects by itself if the node's is older.
