# client-gives-up-at-slow-handshake

**Found by** a model testing clients and connectors. With a node paused for 13 s, the Go client gave up after 10 s of its 60.

**Cause.** The error of net/http for a handshake that times out is no `*net.OpError`.

**Fix.** Any timeout before a connection is made is worth another attempt, and so is a handshake that breaks off.

**Cost.** None.

**Test.** `TestAHandshakeThatTimesOutIsTriedAgain`.
