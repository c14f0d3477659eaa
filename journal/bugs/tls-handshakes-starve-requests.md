# tls-handshakes-starve-requests

**Found by** a model that ran the overload triggers over TLS, with an RSA key. A pool of Go's HTTP/1.1 clients that started at 70% of one machine's capacity got no answer for as long as it ran.

**Cause.** Each request that found no free connection dialled, and a handshake cost more than a request. The node ran them all at once, so each finished after its request
had timed out and dialled again. No rule of admission saw that queue, since it held neither requests nor packets.

**Fix.** [Handshakes take turns](../overload-handshakes.md), and a lasting crowd of them makes the gateway refuse at once.

**Tests.** `TestTLSHandshakesGiveWayOnlyInAnOverload`, `TestNoClientKeepsOrWastesATurn`, and the rig's `--tls`.
