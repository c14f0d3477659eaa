# HAProxy cut an upload that its handler read late

Found by a model testing the fixes since v0.7.0, and never released. A 6 MB upload that was read after 40 s was cut at 25 s.

`tcp-ut` had been added for [silent gateways](haproxy-holds-request-sent-to-dead-gateway.md), and Linux applies it to a live peer's shut window too.
It is gone. The limit on retransmissions that replaces it spares a peer that answers probes.

Test: `TestProxiesLetAHandlerReadItsUploadLate`. It was seen to fail with `tcp-ut`, and passed 20 times under load.
